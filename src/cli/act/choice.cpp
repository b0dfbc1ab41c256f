#include "cli/act/choice.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "core/service/command/topics.h"

namespace emberline::act {
namespace {

constexpr const char* too_old = "too old";
constexpr const char* undecided = "cannot tell if it applies";
constexpr const char* called_off = "called off";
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

// What the later commands mean for the time of an earlier one's move.
struct Later {
    std::optional<std::string> sure_safe;  // the remark of a safe one that will not expire
    bool is_wanted = false;
    bool is_doubted = false;
    bool has_move = false;
    bool has_untold_safe_start = false;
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
    if (command.seen.before_installation && !command.moved_in) {
        return {Ruling::Kind::refused, before_installation};
    }
    if (!command.moved_in && command.seen.waited_s.value_or(now.within_s) >= now.within_s) {
        return {Ruling::Kind::refused, too_old};
    }
    if (command.seen.is_disowned && command.request.start_s && !has_moved(command)) {
        return {Ruling::Kind::refused, "its console was revoked"};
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
    if (now.is_retired && command.request.start_s && !is_due(command)) {  // no call-off can reach it now
        return {Ruling::Kind::unusable, "off the roster since"};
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

Worth worth_of(const Pending& command, const Situation& now) {
    const Ruling::Kind ruling = rule_on(command, {}, now).kind;
    const bool was_cut_short = command.is_safe && ruling == Ruling::Kind::refused;
    if (has_moved(command) || was_cut_short || (!now.running.empty() && command.cursor == now.running)) {
        return Worth::done;
    }
    if (ruling == Ruling::Kind::unusable) {
        return Worth::bad;
    }
    return command.lacks_record() ? Worth::no_record : Worth::good;
}

// It has no place among the others.
bool stands_aside(const Pending& command, const Traces& traces, const Situation& now) {
    if (now.once && !command.request.has_topic) {
        return true;  // a siren that stays silent is the worse failure
    }
    // The log has judged nothing against a superseded command. Once that is carried out, it is as if it
    // stood.
    const auto is_in_its_way = [&](const Directive& move) {
        const bool contends = command.seen.is_superseded ||
                              (!command.is_safe && move.is_superseded && move.given.index < command.index);
        return contends && !comes_after(command.seen.given, move.given);
    };
    const bool is_past = !command.is_call_off && std::ranges::any_of(traces.moves, is_in_its_way);
    return !command.moved_in && (now.running.empty() || command.cursor != now.running) &&
           (!command.seen.may_count || is_past);
}

// A long history need not be kept until its last safe move is made. But a run's step may yet be called off.
bool is_needless(const Pending& command, const Later& later) {
    return later.sure_safe && !has_moved(command) && !command.calls_off() &&
           (!is_of_run(*later.sure_safe) || *later.sure_safe == remark_in(command.payload));
}

Fate end_of(const Pending& command, std::string reason) {
    if (command.may_have_happened && command.seen.applies && command.request.fault.empty()) {
        reason = interrupted;  // any other would tell its sender to send it again
    }
    return has_moved(command) ? Fate{Fate::Kind::over} : Fate{Fate::Kind::failed, std::move(reason)};
}

Fate fate_of(const Pending& command, Bearing bearing, const Later& later, const Situation& now) {
    const Ruling ruling = rule_on(command, later, now);
    const auto end = std::bind_front(end_of, std::cref(command));
    if (bearing == Bearing::called_off) {
        return end(called_off);
    }
    const bool has_lost =
        (bearing != Bearing::counts && bearing != Bearing::waits) || is_needless(command, later);
    if (has_lost && command.calls_off()) {
        return {Fate::Kind::over};  // a later stop has done its work
    }
    if (has_lost && command.seen.is_superseded) {
        return end(std::string{superseded_reason});
    }
    if (ruling.kind == Ruling::Kind::unusable || (now.once && has_moved(command))) {
        return end(ruling.reason);
    }
    if (has_lost) {
        Fate fate = end(command.request.start_s ? called_off : std::string{superseded_reason});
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

void add(Later& later, const Pending& command, const Fate& fate) {
    later.has_move |= fate.kind == Fate::Kind::move;
    if (command.calls_off()) {
        return;
    }
    if (!is_due(command)) {
        later.has_untold_safe_start |= fate.kind == Fate::Kind::early && !command.late_s();
        return;
    }
    later.is_doubted |= fate.kind == Fate::Kind::doubted;
    if (fate.kind == Fate::Kind::move || fate.kind == Fate::Kind::held) {
        later.is_wanted = true;
        if (command.is_safe && command.is_timely && (!later.sure_safe || is_of_run(*later.sure_safe))) {
            later.sure_safe = remark_in(command.payload);
        }
    }
}

// A new unit cannot tell whether an unsafe step came before its call-off. In doubt the safe action wins.
void doubt_called_off_steps(std::vector<Directive>& directives) {
    std::map<std::string, LogIndex> called_off_at;
    for (const Directive& directive : directives) {
        if (directive.kind == Directive::Kind::call_off) {
            LogIndex& last = called_off_at[directive.remark];
            last = std::max(last, directive.given.index);
        }
    }
    for (Directive& step : directives) {
        if (step.kind == Directive::Kind::unsafe && step.worth == Worth::no_record &&
            called_off_at[step.remark] > step.given.index) {
            step.worth = Worth::bad;
        }
    }
}

}  // namespace

Directive directive_of(const Pending& command, Worth worth) {
    using enum Directive::Kind;
    const Sighting& seen = command.seen;
    const Directive::Kind kind = command.is_safe ? safe : unsafe;
    Directive directive{
        .given = seen.given,
        .kind = command.calls_off() ? call_off : kind,
        .remark = remark_in(command.payload),
        .is_superseded = seen.is_superseded,
        .stamped_s = seen.stamped_s,
        .start_s = command.request.start_s,
        .start = start_of(command.request.start_s, seen.since_stamp_s, seen.since_stamp_min_s),
        .worth = worth};
    directive.given.index = command.index;
    return directive;
}

std::vector<Sound> sounds_after(const Pending& command, std::span<const Sound> sounds) {
    std::vector<Sound> all{sounds.begin(), sounds.end()};
    all.push_back({directive_of(command, Worth::done)});
    std::ranges::stable_sort(all, {}, [](const Sound& sound) { return sound.command.given.index; });
    const auto commands = all | std::views::transform(&Sound::command);
    std::vector<Sound> left;
    for (const std::size_t place : fold(std::vector(commands.begin(), commands.end()), true).sounding) {
        left.push_back(all[place]);
    }
    return left;
}

std::vector<Fate> decide(std::span<const Pending> commands, const Traces& traces, const Situation& now) {
    std::vector<Fate> fates(commands.size());
    std::vector<Directive> directives;
    std::vector<std::size_t> places;  // of those among the commands
    for (std::size_t place = 0; place < commands.size(); ++place) {
        if (const Pending& command = commands[place]; stands_aside(command, traces, now)) {
            fates[place] = fate_of(command, Bearing::ended, {}, now);
        } else {
            directives.push_back(directive_of(command, worth_of(command, now)));
            places.push_back(place);
        }
    }
    directives.insert(directives.end(), traces.call_offs.begin(), traces.call_offs.end());
    doubt_called_off_steps(directives);
    const Folded folded = fold(directives, now.once);
    Later later;
    bool is_last = true;
    for (const std::size_t each : folded.line | std::views::reverse) {
        if (each >= places.size()) {
            continue;
        }
        const Pending& command = commands[places[each]];
        const Directive& directive = directives[each];
        const Bearing bearing = folded.bearings[each];
        Fate& fate = fates[places[each]] = fate_of(command, bearing, later, now);
        add(later, command, fate);
        fate.is_last = is_last && bearing != Bearing::called_off;
        if (bearing != Bearing::called_off && !command.calls_off()) {
            is_last = false;
            const bool is_foreign = directive.worth == Worth::no_record && !command.is_safe &&
                                    !command.seen.is_superseded && is_due(command) &&
                                    bearing != Bearing::replaced;
            // No sound ends a stop.
            fate.may_have_moved =
                (directive.worth == Worth::done || is_foreign) && (command.is_safe || !now.once);
        }
    }
    return fates;
}

}  // namespace emberline::act
