#pragma once

#include <limits>
#include <list>

#include "core/service/command/standing_search.h"

namespace emberline {

// Where entries are superseded. That is a pure function of the log, so all nodes that can tell agree. A late
// command's rivals may be the whole log, so a long search goes on in later turns, and its answer is kept.
class Standings {
public:
    // The work of StandingSearch::step() that one call may do, and so may all of a turn's batches together.
    explicit Standings(const Past& past, std::size_t work_max = std::numeric_limits<std::size_t>::max())
        : past_(past), work_max_(work_max) {}
    Standings(const Standings&) = delete;
    Standings& operator=(const Standings&) = delete;

    // Fills in where the entry is superseded, and by what. Gives the targets at which this node cannot tell.
    // It gives nothing if that takes more turns, and the entry then may be superseded anywhere.
    std::optional<std::vector<NodeId>> judge(Entry& entry, bool is_of_batch = false);

    void begin_turn() { batch_work_left_ = work_max_; }
    [[nodiscard]] bool is_busy() const { return !unfinished_.empty(); }
    // A turn's work on those. True if one has ended, so that whoever got nothing should ask again.
    [[nodiscard]] bool resume();

private:
    // Forgets the older half when it is full.
    template <typename Key, typename Value>
    class Recent {
    public:
        [[nodiscard]] const Value* find(const Key& key) const;
        void keep(const Key& key, Value value, std::size_t units);

    private:
        std::map<Key, Value> newer_;
        std::map<Key, Value> older_;
        std::size_t bytes_ = 0;  // of the newer, roughly
    };
    using Result = StandingSearch::Result;
    using Question = std::tuple<LogIndex, LogHash, Verdict>;

    [[nodiscard]] static Question question_of(const Entry& entry);
    [[nodiscard]] bool still_holds(StandingSearch::Basis basis) const;
    [[nodiscard]] StandingSearch search_for(const Entry& entry);
    [[nodiscard]] std::optional<Result> answer(const Entry& entry, bool is_of_batch);

    const Past& past_;
    std::size_t work_max_;
    std::size_t batch_work_left_ = work_max_;
    std::list<StandingSearch> unfinished_;
    Recent<std::pair<LogIndex, LogHash>, std::pair<UnitFates, StandingSearch::Basis>> fates_;
    Recent<Question, Result> answers_;  // those that took long
};

}  // namespace emberline
