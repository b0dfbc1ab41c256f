#include "cli/act/choice.h"

#include <algorithm>

#include "core/service/command/topics.h"

namespace emberline::act {
namespace {

constexpr const char* too_old = "too old";
constexpr const char* undecided = "cannot tell if it applies";
constexpr const char* interrupted = "interrupted";
constexpr const char* before_installation = "older than this unit";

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
    bool may_have_moved = false;  // at the unit that this one replaces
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
    if ((command.seen.reported == Outcome::failed || command.seen.was_refused) && !command.moved_in) {
        return {Ruling::Kind::refused, "failed before"};
    }
    // The unit that this one replaces may have refused it, which no log shows.
    if (command.seen.before_installation && !has_moved(command)) {
        return {Ruling::Kind::refused, before_installation};
    }
    if (!command.moved_in && command.seen.waited_s.value_or(now.within_s) >= now.within_s) {
        return {Ruling::Kind::refused, too_old};
    }
    if (command.index <= now.off_roster) {
        return {Ruling::Kind::refused, "off the roster since"};
    }
    if (command.seen.awaits_repair) {
        return {Ruling::Kind::doubtful, undecided};
    }
    const Ruling ruling = rule_on_time(command, now);
    return ruling.kind == Ruling::Kind::good && now.once && command.may_have_happened
               ? Ruling{Ruling::Kind::refused, interrupted}
               : ruling;
}

Ruling rule_on_safe(const Pending& command, const Situation& now) {
    if (command.seen.awaits_repair && !has_lasted(command.first_seen_s, settle_s, now)) {
        return {Ruling::Kind::doubtful, undecided};
    }
    const bool came_late =
        command.seen.expiry == Expiry::expired && !command.is_timely && !has_moved(command);
    if (came_late) {
        return {Ruling::Kind::unusable, too_old};
    }
    if (!command.may_have_happened || !is_due(command)) {
        return {};
    }
    const bool may_be_history = command.seen.before_installation && !now.is_caught_up;
    return {may_be_history ? Ruling::Kind::doubtful : Ruling::Kind::refused, interrupted};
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
    if (!command.seen.applies && !command.seen.awaits_repair) {
        return {Ruling::Kind::unusable, undecided};
    }
    if (command.seen.precedes_skipped) {
        return {Ruling::Kind::unusable, "a later command was skipped"};
    }
    if (command.is_safe) {
        return rule_on_safe(command, now);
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
        return later.may_have_moved && !has_moved(command);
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
    if (now.once && (!command.request.has_topic || is_call_off(siren_topic, command.payload))) {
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
    }
    later.may_have_moved |= !command.is_safe && !is_unusable && command.seen.before_installation;
}

}  // namespace

std::vector<Fate> decide(std::span<const Pending> commands, const Situation& now) {
    std::vector<Fate> fates(commands.size());
    Later later;
    for (std::size_t place = commands.size(); place-- > 0;) {
        const Ruling ruling = rule_on(commands[place], later, now);
        fates[place] = fate_of(commands[place], ruling, later, now);
        add(later, commands[place], ruling, fates[place], now);
    }
    return fates;
}

}  // namespace emberline::act
