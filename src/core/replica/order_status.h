// What ordering can tell an operator.
#pragma once

#include <optional>
#include <string>

#include "core/base/types.h"

namespace emberline {

enum class Pause : std::uint8_t {
    none,
    founding,       // too few founders have answered
    catching_up,    // this node lacks messages that others have
    sources,        // some consoles' clocks lag
    voters,         // too few voters have confirmed
    changing_view,  // the voters are deciding whom to go on with
};

enum class SourceState : std::uint8_t { not_a_console, asking, admitted, signing_off, signed_off };

enum class Alarm : std::uint8_t {
    second_copy,           // another live boot of this console is its source
    no_free_source_index,  // consoles_max consoles are admitted already
    records_damaged,       // ordering's records were lost, so this node starts as if wiped
    views_conflict,  // two different views were decided: more voters had stale disks than is allowed for
};

// What the newest view makes of this very boot.
struct OrderRoles {
    bool voter = false;
    bool source = false;
    bool applicant = false;  // a console that wants to be a source
    bool confirms = false;   // a voter that has not frozen
    bool outbid = false;     // by another live boot of itself
};

struct OrderStatus {
    ViewNumber view = 0;
    std::uint32_t view_name = 0;
    std::vector<NodeId> sources;
    std::vector<NodeId> voters;
    bool voter = false;  // named in this boot

    Pause pause = Pause::none;
    std::vector<NodeId> waiting_for;  // consoles or voters; while founding, the missing founders
    std::optional<Instant> paused_since;

    SourceState admission = SourceState::not_a_console;

    std::vector<NodeId> voters_lost;
    std::vector<NodeId> voters_wiped;     // those of them that answer, but have lost their disks
    std::uint64_t go_on_serial = 0;       // of the order to go on that stands in this view
    int voters_to_spare = 0;              // how many more may be lost; below zero there is no quorum
    bool is_vote_needed = false;          // without this node, the voters that should stay on are no majority
    std::optional<Instant> voters_lived;  // the oldest evidence that `voters_to_spare` rests on
    std::vector<Alarm> alarms;
};

// Why delivery is paused and for whom it waits, as a sentence; empty if it is not paused.
[[nodiscard]] std::string describe_pause(const OrderStatus& status);
[[nodiscard]] std::string describe(Alarm alarm);

}  // namespace emberline
