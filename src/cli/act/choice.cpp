#include "cli/act/choice.h"

#include <algorithm>

namespace emberline::act {
namespace {

constexpr double given_doubt_s = 5;  // by which a stamp, less a wait, may miss the time of submission

constexpr const char* too_old = "too old";

bool was_given_before(const Pending& command, const Pending& other, int slowdown) {
    if (other.age_max_s && command.age_min_s > *other.age_max_s) {
        return true;
    }
    // Unlike an age, this outlasts a power cut.
    return command.waited_s && other.waited_s &&
           command.stamped_s - *command.waited_s + given_doubt_s * slowdown <
               other.stamped_s - *other.waited_s;
}

// It waited at its console for too long, and meanwhile another console had the last word.
bool is_outdated(const Pending& command, std::span<const Pending> earlier, const Limits& limits) {
    return rule_on(command, limits).kind == Ruling::Kind::refuse &&
           std::ranges::any_of(earlier, [&](const Pending& other) {
               return other.is_safe && other.applies && was_given_before(command, other, limits.slowdown);
           });
}

Ruling rule_on_start(const Pending& command, const Limits& limits) {
    if (command.late_s && *command.late_s < 0) {
        return {Ruling::Kind::early};
    }
    if (command.is_safe) {
        return {};
    }
    if (!command.late_s) {
        return {Ruling::Kind::doubt, "time unknown"};
    }
    return *command.late_s > limits.late_s ? Ruling{Ruling::Kind::refuse, "too late"} : Ruling{};
}

Ruling rule_on_age(const Pending& command, const Limits& limits) {
    if (command.is_safe || command.restores) {
        return {};
    }
    if (command.age_max_s.value_or(command.age_min_s) > limits.within_s) {
        return {Ruling::Kind::refuse, too_old};
    }
    return command.age_max_s ? Ruling{} : Ruling{Ruling::Kind::doubt, "age unknown"};
}

}  // namespace

std::optional<std::size_t> choose(std::span<const Pending> commands, const Limits& limits) {
    bool is_barred = false;  // a later command may have meant the safe action
    for (std::size_t place = commands.size(); place-- > 0;) {
        const Pending& command = commands[place];
        const bool is_understood = command.request.fault != not_understood;
        const bool holds = command.applies && command.request.fault.empty();
        if (command.is_safe && holds && command.expiry != Expiry::expired) {
            return place;
        }
        if (command.is_safe || !is_understood) {
            is_barred = true;
        } else if (command.is_proven && !is_outdated(command, commands.first(place), limits)) {
            return holds && !is_barred ? std::optional{place} : std::nullopt;
        }
    }
    return std::nullopt;
}

Ruling rule_on(const Pending& chosen, const Limits& limits) {
    const bool has_waited_too_long = !chosen.waited_s || *chosen.waited_s >= limits.within_s;
    if (chosen.expiry == Expiry::expired || (!chosen.is_safe && has_waited_too_long)) {
        return {Ruling::Kind::refuse, too_old};
    }
    if (!chosen.is_safe && chosen.precedes_absence) {
        return {Ruling::Kind::refuse, "off the roster since"};
    }
    Ruling ruling = chosen.request.start_s ? rule_on_start(chosen, limits) : rule_on_age(chosen, limits);
    if (!chosen.is_safe && chosen.expiry == Expiry::unknown && ruling.kind != Ruling::Kind::refuse) {
        return {Ruling::Kind::doubt, "may have expired"};
    }
    return ruling;
}

std::string excuse(const Pending& command) {
    if (!command.is_proven) {
        return "not authenticated";
    }
    if (!command.request.fault.empty()) {
        return command.request.fault;
    }
    if (!command.applies) {
        return "cannot tell if it applies";
    }
    if (command.expiry == Expiry::expired) {
        return too_old;
    }
    return command.request.start_s ? "called off" : "superseded";
}

}  // namespace emberline::act
