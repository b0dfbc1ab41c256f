#include "daemon/crew/kind_reader.h"

#include <fmt/core.h>

#include <utility>

#include "daemon/http/bad_input.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t entries_at_once_max = 64;  // the same thread serves the radio
constexpr std::chrono::seconds patience = 5s;    // for the rest of a pack, or a repair
constexpr std::chrono::milliseconds idle_gap = 25ms;

}  // namespace

bool is_signed(const Entry& entry) {
    return entry.proof.kind == ProofKind::signature || entry.proof.kind == ProofKind::in_pack;
}

bool may_count_elsewhere(const Entry& entry) {
    return entry.verdict == Verdict::unknown || entry.awaits_proof ||
           (entry.verdict == Verdict::unproven && is_signed(entry));
}

HttpResponse refusal_for(Doubt doubt, std::string_view what) {
    if (doubt == Doubt::behind) {
        return error_response(
            HttpStatus::unavailable, "catching_up",
            fmt::format(
                "this console has not caught up since it started, so it cannot tell {}; ask again shortly",
                what));
    }
    return error_response(
        HttpStatus::unavailable, "refilling",
        fmt::format(
            "this console lacks a part of the incident's log, or cannot judge it, so it cannot tell {}",
            what));
}

void KindReader::read(const ExchangePointer& exchange, LogIndex index, const Then& then) {
    await(exchange, std::max(index, host_.delivered()), WallClock::now(), then);
}

Doubt KindReader::doubt() const {
    if (doubted_at_ || has_left_out_ || host_.node().first_index() > incident_.value_or(0) + 1) {
        return Doubt::incomplete;
    }
    return caught_up_at_ ? Doubt::none : Doubt::behind;
}

void KindReader::await(const ExchangePointer& exchange, LogIndex index, WallTime since, const Then& then) {
    host_.soon([=, this](Node& node, Instant now) {
        caught_up_at_ =
            node.is_caught_up() ? std::optional{caught_up_at_.value_or(host_.delivered())} : std::nullopt;
        advance(node, now);
        const WallDuration idle = WallClock::now() - std::max(since, moved_at_);
        if (!search_ &&
            through_.index >= std::max(index, std::min(caught_up_at_.value_or(0), host_.delivered())) &&
            incident_ == node.incident_began_at()) {
            refusing_bad_input(*exchange, [&] { then(doubt(), node, now); });
        } else if (idle > host_.pace().real(patience)) {
            exchange->reply(error_response(HttpStatus::unavailable, "refilling",
                                           "this node cannot read a part of its log just now"));
        } else {
            exchange->after(idle < idle_gap ? 1ms : idle_gap,
                            [=, this] { await(exchange, index, since, then); });
        }
    });
}

void KindReader::advance(Node& node, Instant now) {
    if (is_checking_) {
        return;
    }
    // It may be able to judge by now.
    const bool reads_again = !search_ && doubted_at_ && WallClock::now() - *doubted_at_ > patience;
    const LogPosition& last = search_ ? search_end_ : through_;
    if (reads_again || incident_ != node.incident_began_at() ||
        node.hash_at(last.index).value_or(0) != last.hash) {
        incident_ = node.incident_began_at();
        through_ = {*incident_, node.hash_at(*incident_).value_or(0)};
        search_.reset();
        doubted_at_.reset();
        has_left_out_ = false;
        on_start_(*incident_);
    }
    if (const LogIndex end = host_.delivered(); !search_ && through_.index < end) {
        search_.emplace(kind_.filter, through_.index + 1, end, kind_.count_max);
        is_searching_ = true;
        search_end_ = {end, node.hash_at(end).value_or(0)};
    }
    const auto progress = search_ ? host_.advance(*search_) : EntrySearch::Progress::damaged;
    if (progress != EntrySearch::Progress::finished) {
        moved_at_ = progress == EntrySearch::Progress::unfinished ? WallClock::now() : moved_at_;
        return;
    }
    std::vector<LogIndex>& found = search_->found();
    has_left_out_ = (std::exchange(is_searching_, false) && found.size() >= kind_.count_max) || has_left_out_;
    std::vector<service::Delivery> entries;
    for (std::size_t read = 0; !found.empty() && read < entries_at_once_max; ++read, found.pop_back()) {
        service::Reading reading = host_.read(now, found.back());
        auto* const delivery = std::get_if<service::Delivery>(&reading);
        if (delivery == nullptr) {
            break;
        }
        moved_at_ = WallClock::now();
        if (kind_.topic.empty() || delivery->entry.topic == kind_.topic) {
            entries.push_back(std::move(*delivery));
        }
    }
    is_checking_ = true;
    host_.checker().check(std::move(entries), std::bind_front(&KindReader::take, this));
}

void KindReader::take(std::vector<Entry> checked) {
    is_checking_ = false;
    for (Entry& entry : checked) {
        moved_at_ = WallClock::now();
        if (entry.verdict == Verdict::applies) {
            has_left_out_ = !on_entry_(std::move(entry)) || has_left_out_;
        } else if (may_count_elsewhere(entry)) {
            doubted_at_ = moved_at_;
        }
    }
    if (search_.value().found().empty()) {
        through_ = search_end_;
        search_.reset();
    }
}

}  // namespace emberline
