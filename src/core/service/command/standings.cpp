#include "core/service/command/standings.h"

#include <utility>

namespace emberline {

namespace {

constexpr std::size_t bytes_kept = 400'000;
constexpr std::size_t bytes_per_answer = 160;
constexpr std::size_t unfinished_max = 16;  // further ones begin again when they are asked for
constexpr std::size_t short_work = 32;      // enough for a prompt command, which never waits for a late one

std::size_t advance(StandingSearch& search, std::size_t work_max) {
    std::size_t work = 0;
    while (!search.is_finished() && work < work_max) {
        work += search.step();
    }
    return work;
}

}  // namespace

template <typename Key, typename Value>
const Value* Standings::Recent<Key, Value>::find(const Key& key) const {
    for (const auto* const half : {&newer_, &older_}) {
        if (const auto found = half->find(key); found != half->end()) {
            return &found->second;
        }
    }
    return nullptr;
}

template <typename Key, typename Value>
void Standings::Recent<Key, Value>::keep(const Key& key, Value value, std::size_t units) {
    if (bytes_ > bytes_kept) {
        older_ = std::exchange(newer_, {});
        bytes_ = 0;
    }
    newer_.insert_or_assign(key, std::move(value));
    bytes_ += bytes_per_answer + units * sizeof(NodeId);
}

Standings::Question Standings::question_of(const Entry& entry) {
    return {entry.index, entry.hash, entry.verdict};
}

bool Standings::still_holds(StandingSearch::Basis basis) const {
    return !basis || basis->digest == past_.knowledge(basis->through);
}

StandingSearch Standings::search_for(const Entry& entry) {
    const auto recall = [this](const Entry& rival) {
        const auto* const kept = fates_.find({rival.index, rival.hash});
        if (kept == nullptr) {
            return UnitFates{};
        }
        UnitFates fates = kept->first;
        if (!fates.unsure.empty() && !still_holds(kept->second)) {
            fates.unsure = {};
        }
        return fates;
    };
    const auto keep = [this](const Entry& judged, const UnitFates& fates, StandingSearch::Basis basis) {
        fates_.keep({judged.index, judged.hash}, {fates, basis}, fates.size());
    };
    return {past_, {recall, keep}, entry};
}

std::optional<Standings::Result> Standings::answer(const Entry& entry, bool is_of_batch) {
    const Question question = question_of(entry);
    if (const Result* const kept = answers_.find(question); kept != nullptr && still_holds(kept->basis)) {
        return *kept;
    }
    if (std::ranges::any_of(unfinished_,
                            [&](const auto& each) { return question_of(each.entry()) == question; })) {
        return std::nullopt;
    }
    StandingSearch search = search_for(entry);
    const std::size_t work =
        advance(search, is_of_batch ? std::max(batch_work_left_, short_work) : work_max_);
    batch_work_left_ -= std::min(work, batch_work_left_);
    if (!search.is_finished()) {
        if (unfinished_.size() < unfinished_max) {
            unfinished_.push_back(std::move(search));
        }
        return std::nullopt;
    }
    if (work > short_work) {
        answers_.keep(question, search.result(), search.result().fates.size());
    }
    return search.result();
}

std::optional<std::vector<NodeId>> Standings::judge(Entry& entry, bool is_of_batch) {
    entry.superseded_at.clear();
    entry.superseded_by.clear();
    const std::optional<Result> result =
        entry.span && may_apply(entry) ? answer(entry, is_of_batch) : Result{};
    entry.may_be_superseded = !result || !result->fates.unsure.empty() || result->lacks_members;
    if (!result) {
        return std::nullopt;
    }
    const auto& [stands, superseded, unsure] = result->fates;
    entry.superseded_at.assign(superseded.ids().begin(), superseded.ids().end());
    entry.superseded_by.assign(result->winners.begin(), result->winners.end());
    return std::vector(unsure.ids().begin(), unsure.ids().end());
}

// Each gets its share, so a short one does not wait for a long one.
bool Standings::resume() {
    const std::size_t share =
        std::max<std::size_t>(work_max_ / std::max<std::size_t>(unfinished_.size(), 1), 1);
    for (StandingSearch& search : unfinished_) {
        advance(search, share);
        if (search.is_finished()) {
            answers_.keep(question_of(search.entry()), search.result(), search.result().fates.size());
        }
    }
    return unfinished_.remove_if(std::mem_fn(&StandingSearch::is_finished)) > 0;
}

}  // namespace emberline
