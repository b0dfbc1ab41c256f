// All that `emberline act` knows of a command that is in force, or that it has yet to deal with.
#pragma once

#include "cli/act/topic.h"
#include "core/clock/freshness.h"
#include "core/service/console/command.h"
#include "daemon/words/fold.h"

namespace emberline::act {

// As its node last showed it.
struct Sighting {
    Entry given;  // see giving_of()
    bool is_superseded = false;
    bool may_count = true;  // only a superseded one may not
    bool is_proven = true;
    bool awaits_proof = false;
    bool applies = true;         // false if the node cannot tell
    bool awaits_repair = false;  // only for that: a damaged entry before it may be the later command
    Expiry expiry = Expiry::unknown;
    double age_min_s = 0;
    std::optional<double> age_max_s;
    std::optional<double> waited_s;  // at its console
    double stamped_s = 0;            // in mesh time
    std::optional<double> since_stamp_s;
    double since_stamp_min_s = 0;
    std::optional<double> expires_after_s;  // its stamp
    bool has_span = true;       // otherwise an earlier release logged it, and may have read it otherwise
    bool came_in_time = false;  // to the node
    bool before_installation = false;  // an earlier unit or data folder may have had it
    bool is_disowned = false;          // its console has been revoked since
    bool was_refused = false;          // here, before the node gave up its history
    bool precedes_skipped = false;     // it waits, and the node has skipped a later command to the unit
    std::optional<Outcome> reported;   // the node's record, which stands in for one that was lost here
};

struct Pending {
    // These are saved.
    LogIndex index = 0;
    std::string cursor;  // empty if the node cannot show it again
    std::string payload;
    Request request;
    bool is_timely = false;               // it came before its expiry
    bool may_be_outdated = false;         // by a move of which the record is gone
    bool may_have_happened = false;       // and its outcome is not on record
    std::optional<std::string> moved_in;  // the boot in which the program last ran for it
    LogIndex read_through = 0;            // the newest command to the unit that was read as it waited
    bool predates_file = true;            // the file began after it was logged, or has lost track of it

    bool is_safe = false;
    bool is_call_off = false;  // at a siren its action may have become the one that silences it
    Sighting seen;
    bool was_found = false;  // due when the unit started, so it is the position to take
    bool was_early = false;  // seen before its start time; if it is unsafe, since its node started
    std::optional<LogIndex> known_at_start;  // no later entry was given before its start time
    bool keeps_time = false;                 // this process counts its wait, if the node cannot
    bool is_doubted = false;
    double first_seen_s = 0;  // by this process
    double since_s = 0;       // when it was first seen, or `is_doubted` last changed

    // The unit that this one replaces may have carried it out.
    [[nodiscard]] bool lacks_record() const { return seen.before_installation && predates_file; }
    [[nodiscard]] bool calls_off() const { return is_call_off && seen.applies && seen.may_count; }
    // Past its start time. Nothing if it has none, or the node cannot tell.
    [[nodiscard]] std::optional<double> late_s() const {
        return request.start_s && seen.since_stamp_s ? std::optional{*seen.since_stamp_s - *request.start_s}
                                                     : std::nullopt;
    }
    // Until its start time has surely passed. 0 or less once it has.
    [[nodiscard]] double until_start_s() const {
        return request.start_s && !moved_in
                   ? *request.start_s - seen.since_stamp_s.value_or(seen.since_stamp_min_s)
                   : 0;
    }
};

}  // namespace emberline::act
