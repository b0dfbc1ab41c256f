// The rules of `emberline act`: which of a topic's commands to obey, and when. They have no I/O and no clock.
#pragma once

#include <span>

#include "cli/act/topic.h"
#include "core/base/types.h"
#include "core/time/freshness.h"

namespace emberline::act {

// A command of the topic that has not been dealt with, as its node shows it now.
struct Pending {
    LogIndex index = 0;
    std::string cursor;
    std::string payload;
    Request request;
    bool is_safe = false;
    bool is_proven = false;
    bool applies = false;  // false if the node cannot tell
    Expiry expiry = Expiry::unknown;
    bool has_expiry = false;
    double age_min_s = 0;
    std::optional<double> age_max_s;
    std::optional<double> waited_s;  // at its console
    double stamped_s = 0;            // in mesh time
    std::optional<double> late_s;    // past its start time
    bool before_installation = false;
    bool precedes_absence = false;  // the unit has been off the roster since, where no later command named it
    bool restores = false;          // it was in the log when the unit started, so it is the position to take
};

// Of an unsafe action, and of a start time. A siren out of its turn sends people the wrong way.
struct Limits {
    double within_s = 0;
    double late_s = 0;
    int slowdown = 1;
};

struct Ruling {
    enum class Kind : std::uint8_t {
        obey,
        early,  // its start time is still to come
        doubt,  // the node may yet find out. If it does not, `reason` stands
        refuse,
    };
    Kind kind = Kind::obey;
    std::string reason;
};

// The place of the only one that may be obeyed.
[[nodiscard]] std::optional<std::size_t> choose(std::span<const Pending> commands, const Limits& limits);
[[nodiscard]] Ruling rule_on(const Pending& chosen, const Limits& limits);
// Why any other has failed.
[[nodiscard]] std::string excuse(const Pending& command);

}  // namespace emberline::act
