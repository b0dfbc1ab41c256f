// What one unit's commands of one topic come to. `act`, the table of units, `new-incident` and `successor`
// all ask here. It has no I/O and no clock. docs/operators/first-actuator.md states the rules.
#pragma once

#include <span>

#include "daemon/words/instruction.h"

namespace emberline {

// What became of a command at the unit, as far as the caller knows.
enum class Worth : std::uint8_t {
    done,
    good,
    bad,        // failed, refused, unproven or unreadable
    no_record,  // it may have been carried out
};

enum class Start : std::uint8_t { due, early, unknown };

// `since_stamp_min_s` has surely passed, where the time since the stamp is not known.
[[nodiscard]] Start start_of(std::optional<double> start_s, std::optional<double> since_stamp_s,
                             double since_stamp_min_s);
// All that tells when the entry was given, and its index.
[[nodiscard]] Entry giving_of(const Entry& entry);
// As may_follow(), but `stood` needs no span. With no stamp either, it is later than any.
[[nodiscard]] bool comes_after(const Entry& given, const Entry& stood);
// Whether the remark is that of a run's step.
[[nodiscard]] bool is_of_run(std::string_view remark);
// It names its own console only so that it has a span, and asks nothing of that unit.
[[nodiscard]] bool is_head_of_run(const Entry& entry);

struct Directive {
    enum class Kind : std::uint8_t { unsafe, safe, call_off };

    Entry given;  // see giving_of()
    Kind kind = Kind::unsafe;
    std::string remark;
    bool is_superseded = false;
    double stamped_s = 0;           // in mesh time
    std::optional<double> start_s;  // after that
    Start start = Start::due;
    Worth worth = Worth::good;
};

// For a reader that does not know a unit's safe action. It takes "close" and "stop" for that.
[[nodiscard]] Directive::Kind usual_kind_of(const Instruction& instruction);

// Of an entry at a unit that had that name then, with no record. `stamp_s` is the length of a stamp's tick.
[[nodiscard]] Directive directive_of(const Entry& entry, const Freshness& age, NodeId unit,
                                     std::string_view name, double stamp_s);
[[nodiscard]] Start start_of(std::optional<double> start_s, const Entry& entry, const Freshness& age);

enum class Bearing : std::uint8_t {
    counts,
    waits,       // for its start
    outdated,    // it may have been carried out, and a later one is wanted
    ended,       // by a later one
    replaced,    // before its start
    called_off,  // as if it had never been given
};

struct Folded {
    std::vector<Bearing> bearings;  // of each command
    // The rest are places among the commands. These are all of them, in the order in which they count.
    std::vector<std::size_t> line;
    std::optional<std::size_t> wanted;
    std::vector<std::size_t> waiting;
    std::vector<std::size_t> sounding;  // unless their programs have ended
};

// The commands are in the log's order, without the forged, repeated and overridden, and without superseded
// ones that were not given in this incident. A siren's actions are events, and a gate's are positions.
[[nodiscard]] Folded fold(std::span<const Directive> commands, bool are_events);
// Drops those that can hardly matter again, so that a long incident costs no more than a short one. Every
// waiting one stays. True if it has dropped one that a call-off of all the later ones would bring back.
bool keep_recent(std::vector<Directive>& commands, bool are_events);

}  // namespace emberline
