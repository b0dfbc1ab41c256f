#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/service/command/standing.h"
#include "core/service/command/unit_fates.h"

namespace emberline {

// Finds where one entry is superseded, a step at a time, and for all its targets in one walk back.
//
// An entry's rivals are the earlier ones that it may not follow. It is superseded by the last of them that
// stands. That may rest on their own rivals, and so on through a whole quarrel, so this keeps its own stack.
class StandingSearch {
public:
    struct Knowledge {
        LogIndex through = 0;
        std::uint64_t digest = 0;
    };
    // As it was when the first doubt was met. Nothing if none was, so that no news can change the answer.
    using Basis = std::optional<Knowledge>;

    // What other searches have found.
    struct Memory {
        std::function<UnitFates(const Entry&)> recall;
        std::function<void(const Entry&, const UnitFates&, Basis)> keep;
    };

    struct Result {
        UnitFates fates;
        std::set<LogIndex> winners;
        bool lacks_members = false;
        Basis basis;
    };

    // The entry has a span.
    StandingSearch(const Past& past, Memory memory, Entry entry);

    // Gives its work, which counts 1 for about as long as it takes to read an entry.
    std::size_t step();
    [[nodiscard]] bool is_finished() const { return walks_.empty(); }
    [[nodiscard]] const Entry& entry() const { return entry_; }
    [[nodiscard]] const Result& result() const { return result_; }

private:
    struct Walk {
        LogIndex index = 0;
        LogIndex before = 0;
        UnitList open;
        UnitList doubted;  // something that it has passed over may stand there
        UnitFates fates;
    };

    struct Reach {
        UnitList members;
        UnitList unknown;
    };
    struct LastOfZone {
        Entry rival;
        UnitList asked;
        Reach reach;
    };

    [[nodiscard]] Reach reach_of(const Entry& rival, const UnitList& units);
    [[nodiscard]] const Entry* walker();
    // The next entry under the key of any open unit, and those units.
    [[nodiscard]] std::pair<LogIndex, UnitList> next_stop(const Entry& entry);
    void meet(const Entry& entry, LogIndex index, const UnitList& units);
    // False if the rival must be judged first.
    [[nodiscard]] bool meet_rival(const Entry& rival, const UnitList& units);
    [[nodiscard]] Basis knowledge() const { return Knowledge{entry_.index, past_.knowledge(entry_.index)}; }
    void doubt(const UnitList& units);
    void close(const UnitList& units);
    void begin_walk(LogIndex index, UnitList units);
    void end_walk(const Entry& entry);
    void forget_walker();

    const Past& past_;
    Memory memory_;
    Entry entry_;
    bool seeks_any_rival_;  // that spares most commands to a zone the list of its members
    std::vector<Walk> walks_;
    std::optional<Entry> walker_;           // of the last walk, unless that is the first
    std::map<NodeId, LogIndex> own_stops_;  // likewise of the last walk: the next under each unit's own key
    std::map<LogIndex, UnitFates> rivals_;
    std::map<std::string, LastOfZone> zones_;
    std::size_t work_ = 0;
    Result result_;
};

}  // namespace emberline
