#include "daemon/words/fold.h"

#include <boost/algorithm/string.hpp>
#include <ranges>
#include <set>

#include "core/service/command/standing.h"
#include "daemon/crew/runs.h"
#include "table/text.h"

namespace emberline {
namespace {

using Kind = Directive::Kind;

constexpr double never_s = std::numeric_limits<double>::infinity();

bool is_due(const Directive& command) {
    return command.start == Start::due || command.worth == Worth::done;
}

bool may_be_done(const Directive& command) {
    return is_due(command) && (command.worth == Worth::done || command.worth == Worth::no_record);
}

bool starts_after(const Directive& command, double time_s) {
    return command.stamped_s + command.start_s.value_or(0) > time_s;
}

// A superseded command goes just before the first that it may not follow.
std::vector<std::size_t> line_of(std::span<const Directive> commands) {
    std::vector<std::size_t> line;
    for (std::size_t place = 0; const Directive& command : commands) {
        const auto is_in_its_way = [&](std::size_t other) {
            return commands[other].kind != Kind::call_off &&
                   !comes_after(command.given, commands[other].given);
        };
        line.insert(command.is_superseded ? std::ranges::find_if(line, is_in_its_way) : line.end(), place++);
    }
    return line;
}

// Two consoles may both finish a run, and then the second try of a step is superseded by the first.
bool is_second_try(const Directive& command, std::span<const Directive> commands) {
    return command.worth != Worth::done && is_of_run(command.remark) &&
           std::ranges::any_of(commands, [&](const Directive& first) {
               return !first.is_superseded && first.kind == command.kind && first.remark == command.remark &&
                      first.worth != Worth::bad;
           });
}

class CallOffs {
public:
    explicit CallOffs(std::span<const Directive> commands) {
        for (const Directive& command : commands) {
            if (command.kind == Kind::call_off) {
                by_remark_.emplace(command.remark, &command);
            }
        }
    }

    [[nodiscard]] bool name(const Directive& command) const {
        return any_of(command, [](const Directive&) { return true; });
    }
    // One that was due before its call-off may have been carried out by then.
    [[nodiscard]] bool take_out(const Directive& command) const {
        return command.worth != Worth::done && any_of(command, [&](const Directive& call_off) {
                   return command.worth != Worth::no_record || command.given.index > call_off.given.index ||
                          starts_after(command, call_off.stamped_s);
               });
    }

private:
    static bool is_given_later(const Directive& command, const Directive& call_off) {
        if (!command.is_superseded && !call_off.is_superseded) {
            return command.given.index > call_off.given.index;
        }
        return command.given.span && call_off.given.span && is_later(command.given, call_off.given);
    }

    [[nodiscard]] bool any_of(const Directive& command, const auto& holds) const {
        const auto [first, end] = by_remark_.equal_range(command.remark);
        return command.kind != Kind::call_off && std::any_of(first, end, [&](const auto& one) {
                   return !is_given_later(command, *one.second) && holds(*one.second);
               });
    }

    std::multimap<std::string_view, const Directive*> by_remark_;
};

// What the later commands do to an earlier one.
class Later {
public:
    explicit Later(bool are_events) : are_events_(are_events) {}

    [[nodiscard]] Bearing bearing_of(const Directive& command) const {
        const bool is_unsafe = command.kind == Kind::unsafe;
        if (is_unsafe && command.start_s && command.worth != Worth::done && replacing_s_ < never_s &&
            (!is_due(command) || starts_after(command, replacing_s_))) {
            return Bearing::replaced;
        }
        if (are_events_ && is_unsafe && may_be_done(command)) {
            return has_stop_ ? Bearing::ended : Bearing::counts;
        }
        if (is_done_ || (may_be_done_ && command.worth != Worth::done)) {
            return Bearing::ended;
        }
        if (is_unsafe && bars_unsafe_) {
            return may_be_done(command) ? Bearing::outdated : Bearing::ended;
        }
        return is_due(command) ? Bearing::counts : Bearing::waits;
    }

    void add(const Directive& command, Bearing bearing) {
        const bool is_safe = command.kind == Kind::safe;
        const bool is_step = is_of_run(command.remark);
        const bool is_sound = are_events_ && !is_safe;
        const bool has_come =
            is_due(command) && bearing != Bearing::replaced && bearing != Bearing::called_off;
        if (command.kind == Kind::call_off || (is_sound && is_step)) {
            return;
        }
        if (has_come || (!is_safe && !is_step)) {
            replacing_s_ = command.stamped_s;
        }
        if (!has_come) {
            // Nothing would end the unsafe position.
            bars_unsafe_ |= is_safe && command.worth == Worth::bad && bearing != Bearing::called_off;
            return;
        }
        bars_unsafe_ = true;
        has_stop_ |= is_safe && command.worth != Worth::bad;
        is_done_ |= !is_sound && command.worth == Worth::done;
        // A safe one with no record is still to be carried out, and may yet fail.
        may_be_done_ |= !are_events_ && !is_safe && command.worth == Worth::no_record;
    }

private:
    bool are_events_;
    bool is_done_ = false;
    bool may_be_done_ = false;
    bool has_stop_ = false;
    bool bars_unsafe_ = false;
    double replacing_s_ = never_s;  // the earliest stamp of one that replaces a waiting unsafe one
};

}  // namespace

Start start_of(std::optional<double> start_s, std::optional<double> since_stamp_s, double since_stamp_min_s) {
    if (!start_s || *start_s <= since_stamp_s.value_or(since_stamp_min_s)) {
        return Start::due;
    }
    return since_stamp_s ? Start::early : Start::unknown;
}

Entry giving_of(const Entry& entry) {
    return {.index = entry.index,
            .stamp = entry.stamp,
            .span = entry.span,
            .giver = entry.giver,
            .urgent = entry.urgent};
}

bool comes_after(const Entry& given, const Entry& stood) {
    return given.span &&
           (stood.span ? may_follow(given, stood) : stood.stamp > 0 && is_given_after(given, stood.stamp));
}

bool is_of_run(std::string_view remark) {
    if (!remark.starts_with(": run ")) {
        return false;
    }
    std::vector<std::string> words;
    boost::split(words, remark, boost::is_any_of(" "));
    return words.size() == 5 && words[3] == "step" && parse_number<std::uint64_t>(words[4]);
}

bool is_head_of_run(const Entry& entry) {
    return entry.subject == run_subject && entry.topic.empty() && entry.span &&
           entry.targets == std::vector{entry.console};
}

Directive::Kind usual_kind_of(const Instruction& instruction) {
    if (!instruction.fault.empty()) {
        return Kind::unsafe;
    }
    if (instruction.action == call_off_action) {
        return Kind::call_off;
    }
    return is_usually_safe(instruction.action) ? Kind::safe : Kind::unsafe;
}

// An age counts the wait at the console, less its rounding.
Start start_of(std::optional<double> start_s, const Entry& entry, const Freshness& age) {
    using Seconds = std::chrono::duration<double>;
    const double waited_s = entry.waited_s == waited_unknown ? 0 : entry.waited_s;
    return start_of(start_s,
                    age.since_stamp ? std::optional{Seconds{*age.since_stamp}.count()} : std::nullopt,
                    std::max(Seconds{age.age_min}.count() - waited_s, 0.0));
}

Directive directive_of(const Entry& entry, const Freshness& age, NodeId unit, std::string_view name,
                       double stamp_s) {
    const Instruction instruction = instruction_of(entry);
    const Kind kind = usual_kind_of(instruction);
    const std::optional<double> start_s =
        kind == Kind::call_off ? std::nullopt : start_for(instruction, unit, name);
    return {.given = giving_of(entry),
            .kind = kind,
            .remark = remark_in(std::string{entry.payload.begin(), entry.payload.end()}),
            .is_superseded = is_superseded_at(entry, unit),
            .stamped_s = static_cast<double>(entry.stamp) * stamp_s,
            .start_s = start_s,
            .start = start_of(start_s, entry, age),
            .worth = Worth::no_record};
}

Folded fold(std::span<const Directive> commands, bool are_events) {
    Folded folded{.bearings = std::vector(commands.size(), Bearing::ended), .line = line_of(commands)};
    const CallOffs call_offs{commands};
    Later later{are_events};
    for (const std::size_t place : folded.line | std::views::reverse) {
        const Directive& command = commands[place];
        if (command.is_superseded && command.kind != Kind::call_off &&
            ((command.kind == Kind::unsafe && command.worth != Worth::done) ||
             is_second_try(command, commands))) {
            continue;
        }
        Bearing& bearing = folded.bearings[place];
        bearing = call_offs.take_out(command) ? Bearing::called_off : later.bearing_of(command);
        later.add(command, bearing);
        if (command.kind == Kind::call_off || bearing == Bearing::called_off ||
            bearing == Bearing::replaced) {
            continue;
        }
        if (!folded.wanted && is_due(command)) {
            folded.wanted = place;
        }
        if (bearing == Bearing::waits) {
            folded.waiting.push_back(place);
        } else if (are_events && bearing == Bearing::counts && command.kind == Kind::unsafe &&
                   may_be_done(command) && !call_offs.name(command)) {
            folded.sounding.push_back(place);
        }
    }
    std::ranges::reverse(folded.waiting);
    std::ranges::reverse(folded.sounding);
    // A sound that is called off leaves the others.
    if (are_events && folded.wanted && commands[*folded.wanted].kind == Kind::unsafe &&
        call_offs.name(commands[*folded.wanted])) {
        folded.wanted = folded.sounding.empty() ? std::nullopt : std::optional{folded.sounding.back()};
    }
    return folded;
}

bool keep_recent(std::vector<Directive>& commands, bool are_events) {
    constexpr std::size_t kept_max = 4;  // of those that are due
    if (commands.size() <= 3 * kept_max) {
        return false;
    }
    const Folded folded = fold(commands, are_events);
    std::vector<bool> is_kept(commands.size());
    std::set<std::string_view> remarks;
    std::size_t due = 0;
    for (const std::size_t place : folded.line | std::views::reverse) {
        const Directive& command = commands[place];
        const Bearing bearing = folded.bearings[place];
        if (command.kind != Kind::call_off && bearing != Bearing::called_off &&
            bearing != Bearing::replaced) {
            is_kept[place] = is_due(command) ? ++due <= kept_max : bearing == Bearing::waits;
        }
        if (is_kept[place]) {
            remarks.insert(command.remark);
        }
    }
    for (std::size_t place = 0; place < commands.size(); ++place) {
        if (commands[place].kind == Kind::call_off) {
            is_kept[place] = remarks.contains(commands[place].remark) || place + kept_max >= commands.size();
        }
    }
    std::vector<Directive> kept;
    for (std::size_t place = 0; place < commands.size(); ++place) {
        if (is_kept[place]) {
            kept.push_back(std::move(commands[place]));
        }
    }
    commands = std::move(kept);
    return due > kept_max;
}

}  // namespace emberline
