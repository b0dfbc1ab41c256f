#include "core/link/key_loan.h"

#include <algorithm>

namespace emberline {

// A unit that was added during a change of key has that one in its bundle, and no wrap.
void KeyLoan::hear(Instant now, const HistoryCall& call, bool is_answer) {
    KeyFeed& keys = host_.keys;
    latest_heard_ = std::max(latest_heard_, call.key);
    std::optional<MeshKey> key;
    if (const auto wrap = call.wraps.find(host_.self); wrap != call.wraps.end()) {
        key = keys.open(call.key, wrap->second);
    }
    if (!key && call.key > keys.number() && keys.keys().contains(call.key)) {
        key = keys.keys().at(call.key);
    }
    if (key) {
        borrowed_ = {call.key, *key};
    } else if (call.key > keys.number() && is_answer) {
        keys.hear_of_later_key(now);  // this unit may have been revoked there
    }
    if (!borrowed_ || call.rulings.empty()) {
        return;
    }
    for (const bool are_fit : {true, false}) {
        const Ruling ruling = ruling_of(borrowed_->key, keys.number(), host_.voters(), are_fit);
        ruling_ = std::ranges::count(call.rulings, ruling) > 0 ? ruling : ruling_;
    }
}

void KeyLoan::lend(const HistoryQuestion& question, HistoryCall& call) const {
    if (const std::optional<KeyWrap> wrap = host_.keys.wrap_for(question.asker);
        wrap && (question.key < call.key || has_other_key_of_this_number(question))) {
        call.wraps[question.asker] = *wrap;
    }
    if (const std::optional<bool> are_fit = rule_on(question)) {
        const Ruling ruling = ruling_of(own().key, question.key, question.voters, *are_fit);
        if (std::ranges::count(call.rulings, ruling) == 0) {
            call.rulings.push_back(ruling);
        }
    }
}

std::optional<bool> KeyLoan::rule_on(const HistoryQuestion& question) const {
    if (question.key >= host_.keys.number() || question.voters.empty()) {
        return std::nullopt;
    }
    std::size_t fit = 0;
    for (const SeatedUnit voter : question.voters) {
        const std::optional<bool> is_out = host_.is_shut_out(question.key, voter);
        if (!is_out) {
            return std::nullopt;
        }
        fit += *is_out ? 0 : 1;
    }
    return 2 * fit > question.voters.size();
}

std::vector<SeatedUnit> KeyLoan::voters_to_name() const {
    return latest_heard_ > host_.keys.number() ? host_.voters() : std::vector<SeatedUnit>{};
}

KeyLoan::Key KeyLoan::own() const {
    return {host_.keys.number(), host_.keys.keys().begin()->second};
}

std::vector<KeyLoan::Key> KeyLoan::keys() const {
    std::vector<Key> keys{own()};
    if (borrowed_ && borrowed_->number >= host_.keys.number()) {
        keys.push_back(*borrowed_);
    }
    return keys;
}

std::optional<KeyNumber> KeyLoan::proves(const HistoryCall& call) const {
    std::optional<KeyNumber> latest;
    for (const auto& [number, key] : keys()) {
        latest = std::ranges::count(call.proofs, proof_of(key, call)) > 0 ? number : latest;
    }
    return latest;
}

KeyNumber KeyLoan::vouches_up_to() const {
    const KeyNumber latest = keys().back().number;
    return are_voters_fit_for(latest) == true ? latest : host_.keys.number();
}

std::optional<bool> KeyLoan::are_voters_fit_for(KeyNumber later) const {
    if (borrowed_ && borrowed_->number == later && ruling_) {
        for (const bool are_fit : {true, false}) {
            if (ruling_ == ruling_of(borrowed_->key, host_.keys.number(), host_.voters(), are_fit)) {
                return are_fit;
            }
        }
    }
    return std::nullopt;
}

bool KeyLoan::has_other_key_of_this_number(const HistoryQuestion& question) const {
    return question.key == host_.keys.number() && question.key_mark != mark_of_key(own().key);
}

}  // namespace emberline
