#include "cli/act/choice.h"

#include <algorithm>

namespace emberline::act {
namespace {

constexpr const char* too_old = "too old";
constexpr const char* interrupted = "interrupted";
// A new unit's topics are set up one after the other, perhaps by hand.
constexpr double setting_up_s = 600;

// What a command is worth by itself.
struct Ruling {
    enum class Kind : std::uint8_t {
        good,
        doubtful,  // the node may yet find out. If it does not, `reason` stands
        unusable,  // it may not be meant for this unit, or not as it reads
        refused,
    };
    Kind kind = Kind::good;
    std::string reason;
};

// What the later commands do to an earlier one.
struct Later {
    bool has_moved = false;
    bool is_safe_sure = false;  // a safe one will not expire
    bool is_wanted = false;
    bool is_doubted = false;
    bool bars_unsafe = false;
    bool has_move = false;
    std::optional<double> calling_off_s;  // the earliest stamp of one that calls a waiting unsafe one off
    bool has_untold_safe_start = false;
    // Of the refused unsafe ones.
    bool has_prompt_refusal = false;
    std::optional<double> refused_age_s;
};

bool has_lasted(std::optional<double> since_s, double length_s, const Situation& now) {
    return since_s && now.now_s - *since_s >= length_s * now.slowdown;
}

bool has_moved(const Pending& command) {
    return command.moved_in || command.seen.reported == Outcome::done;
}

bool is_due(const Pending& command) {
    return has_moved(command) || command.until_start_s() <= 0;
}

bool may_await_its_topic(const Pending& command, const Situation& now) {
    const double wait_s = command.seen.before_installation && command.was_found ? setting_up_s : settle_s;
    return command.fits_no_topic() &&
           now.now_s - (command.was_found ? command.first_seen_s : now.started_s) < wait_s;
}

Ruling rule_on_expiry(Expiry expiry) {
    if (expiry == Expiry::expired) {
        return {Ruling::Kind::refused, too_old};
    }
    return expiry == Expiry::live ? Ruling{} : Ruling{Ruling::Kind::doubtful, "may have expired"};
}

Ruling rule_on_time(const Pending& command, const Situation& now) {
    const Sighting& seen = command.seen;
    const bool is_timed = command.request.start_s.has_value();
    const bool is_late =
        is_timed ? command.late_s() > now.late_max_s : seen.age_max_s.value_or(seen.age_min_s) > now.within_s;
    const bool is_known = is_timed ? command.late_s().has_value() : seen.age_max_s.has_value();
    const bool restores = !now.once && !command.may_be_outdated && is_due(command) &&
                          (has_moved(command) || (command.was_found && (is_late || !is_known)));
    // An expiry is for the arrival of a timed command, since a sequence may last longer.
    Ruling ruling = rule_on_expiry(is_timed && command.is_timely && !restores ? Expiry::live : seen.expiry);
    if (restores || ruling.kind == Ruling::Kind::refused) {
        return ruling;
    }
    if (is_late || has_moved(command)) {
        return {Ruling::Kind::refused, is_timed ? "too late" : too_old};
    }
    if (!is_known && ruling.kind == Ruling::Kind::good) {
        return {Ruling::Kind::doubtful, is_timed ? "time unknown" : "age unknown"};
    }
    return ruling;
}

Ruling rule_on_unsafe(const Pending& command, const Situation& now) {
    // While this process runs, a failure that it does not know of is another topic's.
    const bool has_failed =
        command.seen.reported == Outcome::failed && (command.partners.empty() || command.was_found);
    if ((has_failed || command.seen.failed_before) && !command.moved_in) {
        return {Ruling::Kind::refused, "failed before"};
    }
    if (!command.moved_in && command.seen.waited_s.value_or(now.within_s) >= now.within_s) {
        return {Ruling::Kind::refused, too_old};
    }
    if (command.index <= now.off_roster) {
        return {Ruling::Kind::refused, "off the roster since"};
    }
    const Ruling ruling = rule_on_time(command, now);
    return ruling.kind == Ruling::Kind::good && now.once && command.may_have_happened
               ? Ruling{Ruling::Kind::refused, interrupted}
               : ruling;
}

Ruling rule_on(const Pending& command, const Later& later, const Situation& now) {
    if (command.moved_in && (command.is_safe || command.moved_in == now.boot)) {
        return {};
    }
    if (!command.seen.is_proven) {
        // Its console may be off for any time, so no patience ends that doubt.
        const bool may_yet_move = command.seen.awaits_proof && command.request.fault.empty();
        return {may_yet_move ? Ruling::Kind::doubtful : Ruling::Kind::unusable, "not authenticated"};
    }
    if (!command.request.fault.empty()) {
        return {Ruling::Kind::unusable, command.request.fault};
    }
    if (!command.seen.applies) {
        return {Ruling::Kind::unusable, "cannot tell if it applies"};
    }
    if (command.seen.precedes_skipped) {
        return {Ruling::Kind::unusable, "a later command was skipped"};
    }
    if (command.is_safe) {
        const bool came_late =
            command.seen.expiry == Expiry::expired && !command.is_timely && !has_moved(command);
        if (came_late) {
            return {Ruling::Kind::unusable, too_old};
        }
        return command.may_have_happened && is_due(command) ? Ruling{Ruling::Kind::refused, interrupted}
                                                            : Ruling{};
    }
    Ruling ruling = rule_on_unsafe(command, now);
    if (ruling.kind == Ruling::Kind::good && later.has_untold_safe_start && is_due(command)) {
        ruling = {Ruling::Kind::doubtful, "time unknown"};  // the safe one may be due
    }
    if (!now.is_caught_up && ruling.kind == Ruling::Kind::refused) {
        ruling.kind = Ruling::Kind::doubtful;  // a refusal is for good, and this node knows too little
    } else if (now.is_caught_up && ruling.kind == Ruling::Kind::doubtful && command.is_doubted &&
               has_lasted(command.since_s, patience_s, now)) {
        ruling.kind = Ruling::Kind::unusable;
    }
    return ruling;
}

// Whether no command that supersedes it is likely to be on its way.
bool is_last_word(const Pending& command, const Situation& now) {
    // A node that was frozen or cut off may never have known that it lacked this one, nor know of the next.
    // It also learns the time before it learns what it has missed.
    const bool has_waited =
        command.is_safe || (!command.is_doubted && has_lasted(command.since_s, settle_s, now));
    const bool is_recent = has_moved(command) ? now.live > command.index : now.live >= command.index;
    return now.is_caught_up && (is_recent || (has_lasted(now.complete_since_s, settle_s, now) && has_waited));
}

bool may_move_safely(const Pending& command, const Later& later, const Situation& now) {
    if (!later.is_wanted && !later.is_doubted && (command.was_early || is_last_word(command, now))) {
        return true;
    }
    // A node that is working through a long history would replay each old safe move in it.
    const bool is_history = now.is_refilling && !has_lasted(now.delivered_since_s, patience_s, now) &&
                            command.seen.age_min_s > now.within_s;
    return has_lasted(now.safe_due_since_s, patience_s, now) &&
           (command.moved_in || !(later.is_wanted || is_history));
}

bool may_move_unsafely(const Pending& command, const Situation& now) {
    // The mesh may remember that an earlier unit refused it.
    if (command.seen.before_installation && command.was_found && !now.once && !command.moved_in &&
        !has_lasted(command.since_s, settle_s, now)) {
        return false;
    }
    if (has_moved(command) || !command.late_s()) {
        return is_last_word(command, now);
    }
    if (command.late_s() > now.late_max_s && !is_last_word(command, now)) {
        return false;
    }
    // What the node lacks may call it off. A siren keeps its turn though the mesh is gone.
    return now.is_caught_up && command.known_at_start && now.delivered >= *command.known_at_start &&
           !now.is_refilling && (now.once || now.is_in_touch);
}

bool was_called_off(const Pending& command, const Later& later) {
    return !command.is_safe && command.request.start_s && !has_moved(command) && later.calling_off_s &&
           (!is_due(command) || *later.calling_off_s < command.seen.stamped_s + *command.request.start_s);
}

bool is_superseded(const Pending& command, const Later& later) {
    if (later.has_moved || (later.is_safe_sure && !has_moved(command))) {
        return true;
    }
    if (command.is_safe) {
        // One that waited at its console may have been given before this, and meanwhile another console had
        // the last word. A refusal never undoes a safe move that was made.
        return !has_moved(command) &&
               (later.has_prompt_refusal ||
                (later.refused_age_s && command.seen.age_min_s > *later.refused_age_s));
    }
    return later.bars_unsafe || was_called_off(command, later);
}

Fate fate_of(const Pending& command, const Ruling& ruling, const Later& later, const Situation& now) {
    const auto end = [&](std::string reason) {
        if (command.may_have_happened && command.seen.applies && command.request.fault.empty()) {
            reason = interrupted;  // any other would tell its sender to send it again
        }
        return has_moved(command) ? Fate{Fate::Kind::over} : Fate{Fate::Kind::failed, std::move(reason)};
    };
    if (ruling.kind == Ruling::Kind::unusable || (now.once && has_moved(command))) {
        return end(ruling.reason);
    }
    if (is_superseded(command, later)) {
        Fate fate = end(command.request.start_s ? "called off" : "superseded");
        fate.is_overtaken = ruling.kind == Ruling::Kind::good;
        return fate;
    }
    if (command.moved_in == now.boot) {
        return {Fate::Kind::in_force};
    }
    if (ruling.kind != Ruling::Kind::good) {
        return ruling.kind == Ruling::Kind::refused ? end(ruling.reason) : Fate{Fate::Kind::doubted};
    }
    if (!is_due(command)) {
        return {Fate::Kind::early};
    }
    const bool may_move =
        command.is_safe ? may_move_safely(command, later, now) : may_move_unsafely(command, now);
    return {may_move && !later.has_move ? Fate::Kind::move : Fate::Kind::held};
}

void add(Later& later, const Pending& command, const Ruling& ruling, const Fate& fate, const Situation& now) {
    if (now.once && command.fits_no_topic()) {
        return;  // a siren that stays silent is the worse failure
    }
    const bool is_unusable = ruling.kind == Ruling::Kind::unusable;
    const bool has_come = is_due(command) && !was_called_off(command, later);
    if (is_due(command) || !command.is_safe) {
        later.calling_off_s = command.seen.stamped_s;
    }
    if (!has_come) {
        later.bars_unsafe |= is_unusable && command.is_safe;  // nothing would end the unsafe position
        later.has_untold_safe_start |= fate.kind == Fate::Kind::early && !command.late_s();
        return;
    }
    later.bars_unsafe = true;
    later.has_moved |= has_moved(command) || (command.is_safe && ruling.kind == Ruling::Kind::refused);
    later.has_move |= fate.kind == Fate::Kind::move;
    later.is_doubted |= fate.kind == Fate::Kind::doubted;
    if (fate.kind == Fate::Kind::move || fate.kind == Fate::Kind::held) {
        later.is_wanted = true;
        later.is_safe_sure |= command.is_safe && command.is_timely;
    } else if (fate.kind == Fate::Kind::failed && !command.is_safe && !is_unusable &&
               ruling.kind != Ruling::Kind::doubtful) {
        const Sighting& seen = command.seen;
        later.has_prompt_refusal |= seen.waited_s && *seen.waited_s <= settle_s * now.slowdown;
        if (seen.age_max_s) {
            later.refused_age_s = std::min(later.refused_age_s.value_or(*seen.age_max_s), *seen.age_max_s);
        }
    }
}

std::vector<Fate> fates_if(bool do_topics_appear, std::span<const Pending> commands, const Situation& now) {
    std::vector<Fate> fates(commands.size());
    Later later;
    for (std::size_t place = commands.size(); place-- > 0;) {
        const Pending& command = commands[place];
        const bool awaits_topic = !later.has_moved && may_await_its_topic(command, now);
        const Ruling ruling = rule_on(command, later, now);
        const Fate fate = fate_of(command, ruling, later, now);
        if (!awaits_topic || !do_topics_appear) {
            add(later, command, ruling, fate, now);
        }
        fates[place] = awaits_topic ? Fate{Fate::Kind::doubted} : fate;
    }
    return fates;
}

}  // namespace

std::vector<Fate> decide(std::span<const Pending> commands, const Situation& now) {
    std::vector<Fate> fates = fates_if(false, commands, now);
    const std::vector<Fate> hopes = fates_if(true, commands, now);
    for (std::size_t place = 0; place < fates.size(); ++place) {
        if (fates[place].has_ended() && !hopes[place].has_ended()) {
            fates[place] = {Fate::Kind::doubted};
        }
    }
    return fates;
}

}  // namespace emberline::act
