#include "cli/act/actuator.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "cli/act/program_runner.h"
#include "cli/operate/node_target.h"
#include "core/base/short_text.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline::act {
namespace {

// These two are multiplied by the radio's slow-down.
constexpr double within_default_s = 60;
constexpr double position_late_default_s = 20;  // the mesh answers a request for evidence only every 10 s

constexpr double event_late_default_s = 2;
constexpr double poll_s = 0.2;
constexpr double close_poll_s = 0.05;
constexpr double idle_s = 5;
constexpr double sensing_gap_s = 2;
constexpr double starting_s = 2;  // a program that cannot start its event has ended by then
constexpr double sound_max_s = 3600;
constexpr double call_min_s = 2;
constexpr double call_max_s = 30;
constexpr double clock_speed_max = 20;  // of a node on a simulated medium, over this process's
constexpr double reporting_s =
    2;  // at a stretch: each report waits for the card, and a command may have come
constexpr double saves_ahead = 2;  // by the time of so many, an event is recorded before its start
constexpr int evidence_looks = 2;  // one to learn what the node knows of, and one to see it delivered

constexpr std::size_t cursors_max = 64;
constexpr std::size_t outcomes_max = 256;
constexpr std::size_t call_offs_max = 64;
constexpr std::size_t moves_max = 16;
constexpr std::size_t sounds_max = 256;
constexpr std::size_t events_max = 16;

// The index of a command with no cursor may be another history's.
void put_unreadable_before(LogIndex index, std::vector<Pending>& commands) {
    for (Pending& past : commands) {
        past.index = past.cursor.empty() ? std::min(past.index, index - 1) : past.index;
    }
}

void note_read_through(LogIndex index, std::vector<Pending>& commands) {
    for (Pending& command : commands) {
        if (command.is_safe && command.request.start_s && !command.moved_in) {
            command.read_through = std::max(command.read_through, index);
        }
    }
}

// It has skipped that entry, or has been emptied and is yet to refill it.
bool only_lacks(const NodeView& view, LogIndex index) {
    return index < view.first_index || (index > view.delivered && !view.is_caught_up);
}

// Any other event is wanted once for each command, and JSON may ask for more than its action.
bool may_join(const Pending& command, const Pending& running, const Topic& topic) {
    const bool is_plain =
        !trimmed(command.payload).starts_with('{') && !trimmed(running.payload).starts_with('{');
    return topic.word() == siren_topic && !command.is_call_off &&
           command.request.action == running.request.action &&
           (is_plain || command.payload == running.payload);
}

}  // namespace

Actuator::Actuator(Topic topic, std::optional<double> late_max_s, TopicState saved, Surroundings surroundings)
    : around_(std::move(surroundings)),
      node_([this](const std::string& method, const std::string& target, const LineHandler& on_line) {
          return around_.node(method, target, call_limit_s(), on_line);
      }),
      reporter_(node_, around_.now_s, around_.sense != nullptr),
      state_(std::move(saved)),
      late_max_s_(late_max_s),
      situation_{.once = topic.once, .now_s = around_.now_s(), .boot = around_.boot},
      interrupted_(state_.begun),
      is_new_(state_.unit == no_node),
      cursor_(state_.cursors.empty() ? "" : state_.cursors.back()) {
    state_.topic = std::move(topic);
    if (std::erase_if(state_.traces.sounds, std::mem_fn(&Sound::has_program)) > 0) {
        const std::string text = state_.topic.word() + " was interrupted";
        state_.events.push_back(short_text_fault(text) ? "interrupted" : text);
        keep_last(state_.events, events_max);
    }
    if (state_.topic.once && state_.boot != around_.boot) {
        state_.traces.sounds.clear();  // the horn has lost its power
    }
    if (std::exchange(state_.boot, around_.boot) != around_.boot || state_.topic.once) {
        state_.position = unknown_position;
    }
    for (Pending& command : state_.commands) {
        const Bytes payload{command.payload.begin(), command.payload.end()};
        command.is_safe = is_safe(command);
        command.is_call_off = command.request.fault.empty() &&
                              read_instruction(payload, state_.topic.word()).action == call_off_action;
        command.first_seen_s = command.since_s = around_.now_s();
        command.keeps_time = true;
        command.may_have_happened |= !command.moved_in && command.cursor == interrupted_;
        if (command.cursor.empty()) {
            command.seen.expiry = Expiry::live;  // 3.0.0 kept the cursor of any last move that had an expiry
        }
    }
    save();
}

double Actuator::step() {
    failure_ = nullptr;
    const auto awaits_evidence = [&](const Pending& command) {
        return !command.is_safe && !command.moved_in && command.late_s() >= 0 &&
               (!command.known_at_start || command.known_at_start > situation_.delivered);
    };
    look();
    for (int looks = 0; looks < evidence_looks && std::ranges::any_of(state_.commands, awaits_evidence);
         ++looks) {
        look();
    }
    const std::optional<Pending> chosen = settle();
    const bool has_moved = chosen && try_move(*chosen);
    const auto until_start_s = [&] { return situation_.now_s + next_start_s_ - around_.now_s(); };
    if (around_.sense && !chosen && !is_move_near_ && until_start_s() > idle_s &&
        around_.now_s() - sensed_s_ >= sensing_gap_s) {
        state_.position = around_.sense();
        sensed_s_ = around_.now_s();
    }
    const bool tests = !tests_.empty() && !chosen && !is_undecided_ && situation_.is_caught_up &&
                       until_start_s() > state_.topic.timeout_s + idle_s;
    if (tests) {
        answer_tests();
    }
    save();
    if (situation_.is_caught_up && !tests) {
        // Reports wait for the card, and must not make a move late.
        const double allowed_s = std::min(reporting_s, until_start_s() - 2 * saves_ahead * save_s_);
        ask_node(
            [&] { reporter_.pay(state_, is_move_near_ && !has_moved ? 0 : allowed_s, situation_.slowdown); });
        if (!failure_ && allowed_s > 0 && (!is_move_near_ || has_moved)) {
            pay_events();
        }
        save();
    }
    if (failure_) {
        std::rethrow_exception(failure_);
    }
    const bool is_busy = is_undecided_ || !situation_.is_caught_up || !state_.owed.empty();
    const double left_s = std::max(until_start_s(), 0.0);
    return chosen || tests ? 0
                           : std::min(left_s, std::clamp(left_s / clock_speed_max, close_poll_s,
                                                         is_busy ? poll_s : idle_s));
}

void Actuator::ask_node(const std::function<void()>& requests) {
    if (failure_) {
        return;
    }
    try {
        return requests();
    } catch (const std::runtime_error&) {
        failure_ = std::current_exception();
    } catch (const nlohmann::json::exception&) {
        failure_ = std::current_exception();
    }
    situation_.is_caught_up = situation_.is_refilling = false;
    situation_.complete_since_s.reset();
}

// A frozen node must not hold up a safe move. Otherwise a slow one gets all the time that it may need.
double Actuator::call_limit_s() const {
    double deadline_s = std::numeric_limits<double>::infinity();
    if (situation_.safe_due_since_s) {
        const double held_until_s = *situation_.safe_due_since_s + patience_s * situation_.slowdown;
        deadline_s = is_move_near_ || situation_.now_s < held_until_s ? held_until_s : deadline_s;
    }
    for (const Pending& command : state_.commands) {
        if (const double left_s = command.until_start_s(); command.is_safe && left_s > 0) {
            deadline_s = std::min(deadline_s, situation_.now_s + left_s + settle_s);
        }
    }
    return std::clamp(deadline_s - around_.now_s(), call_min_s, call_max_s);
}

void Actuator::look() {
    ask_node([&] {
        const double began_s = around_.now_s();
        const NodeView view = view_node(node_);
        serve(view);
        gather_evidence(view);
        const Inbox inbox{node_, view, state_.topic};
        InboxReading reading = read_on(inbox);
        node_passed_s_ = node_clock_s_ && reading.run == node_run_ ? reading.clock_s - *node_clock_s_ : 0;
        node_clock_s_ = reading.clock_s;
        read_again(inbox, reading);
        drop_known(reading.commands);
        look_back(inbox, reading.commands);
        look_past_former_move(inbox, reading.commands);
        note_situation(view, reading, began_s);
        if (std::exchange(cursor_, reading.end) != reading.end &&
            (!reading.commands.empty() || state_.has_gone_back)) {
            state_.cursors.push_back(cursor_);
            keep_last(state_.cursors, cursors_max);
        }
        take_in(std::move(reading.commands));
        note_read_through(reading.newest, state_.commands);
    });
    if (failure_) {
        node_clock_s_.reset();
    }
    const double now_s = around_.now_s();
    const double passed_s = now_s - std::exchange(situation_.now_s, now_s);
    for (Pending& command : state_.commands) {
        if (!failure_) {
            note_times(command);
        } else if (command.seen.since_stamp_s) {
            *command.seen.since_stamp_s += passed_s;  // a safe move keeps its time though the node is gone
        } else {
            command.seen.since_stamp_min_s += passed_s;
        }
    }
}

// Another unit's cursor has passed this one's commands by, and its last move was not meant for this place.
// With a later generation of its own bundle, another unit has served this place meanwhile.
void Actuator::serve(const NodeView& view) {
    if (state_.unit != no_node &&
        (state_.unit != view.id || state_.generation.value_or(view.generation) < view.generation)) {
        state_ = {.topic = state_.topic, .boot = state_.boot, .moves = state_.moves + 1};
        cursor_.clear();
        found_through_.reset();
        is_new_ = true;
    }
    state_.unit = view.id;
    state_.generation = view.generation;
    if (std::exchange(state_.incident, view.incident) < view.incident) {
        std::erase_if(state_.commands, [&](const Pending& one) { return one.index <= view.incident; });
        state_.traces.moves.clear();
    }
}

// A relay may take 100 s to notice a cut, so silence does not show that nothing has called a move off. The
// order must have passed its start. Each command was read before this view, so it is at least that late.
void Actuator::gather_evidence(const NodeView& view) {
    for (Pending& command : state_.commands) {
        const std::optional<double> late_s = command.late_s();
        if (!view.is_caught_up || view.is_refilling || command.is_safe || command.moved_in ||
            command.known_at_start || !(late_s >= 0)) {
            continue;
        }
        if (state_.topic.once || (view.evidence_age_s && view.evidence_age_s <= late_s)) {
            command.known_at_start = view.newest;
        } else if (const ApiReply reply = node_("POST", "/v1/renew-evidence", {}); !reply.ok()) {
            fail_with(reply);
        }
    }
}

InboxReading Actuator::read_on(const Inbox& inbox) {
    std::optional<InboxReading> reading;
    while (!(reading = inbox.read_after(cursor_))) {
        if (!std::exchange(state_.has_gone_back, true)) {
            around_.note("the node no longer has the log that it gave; going back in it");
            retry_failed_safe_move();
            state_.traces.call_offs.clear();  // their indexes may be another history's
            std::erase_if(state_.traces.moves, std::mem_fn(&Directive::is_superseded));
            for (Sound& sound : state_.traces.sounds) {
                sound.command.given.index = 0;
            }
        }
        std::erase(state_.cursors, cursor_);
        cursor_ = state_.cursors.empty() ? "" : state_.cursors.back();
    }
    return std::move(*reading);
}

// As a boot does. The log's last position may now be an earlier safe one, which this move stands in for.
void Actuator::retry_failed_safe_move() {
    for (Pending& command : state_.commands) {
        if (command.is_safe && command.moved_in && state_.position == unknown_position) {
            command.moved_in = "another history";
        }
    }
}

void Actuator::read_again(const Inbox& inbox, const InboxReading& reading) {
    std::vector<Pending> commands;  // a look that fails must leave all their times alone
    for (Pending command : state_.commands) {
        if (read_again(inbox, reading, command)) {
            commands.push_back(std::move(command));
        }
    }
    state_.commands = std::move(commands);
}

bool Actuator::read_again(const Inbox& inbox, const InboxReading& reading, Pending& command) {
    const bool is_safe_position = command.moved_in && command.is_safe;
    const bool is_settled = is_safe_position || command.moved_in == around_.boot || command.cursor.empty();
    if (is_settled && !state_.has_gone_back) {
        return true;
    }
    const bool may_read = !command.cursor.empty() && command.index >= inbox.view.first_index;
    const bool is_followed =
        !state_.has_gone_back && (!reading.commands.empty() || command.index < state_.commands.back().index);
    if (auto again = may_read ? inbox.read_again(command, is_followed) : std::nullopt) {
        renew(command, std::move(*again));
        return true;
    }
    if (is_safe_position) {
        command.cursor.clear();
        command.index = 0;  // it holds until the new history has another
        return true;
    }
    if (!command.is_safe || !only_lacks(inbox.view, command.index)) {
        return false;
    }
    command.keeps_time = true;
    Pending unseen = command;
    unseen.seen.since_stamp_s.reset();
    unseen.seen.precedes_skipped =
        command.request.start_s && reading.skipped > std::max(command.index, command.read_through);
    renew(command, std::move(unseen));
    return true;
}

// Going back, it reads again what it has dealt with. The outcomes of the oldest may be forgotten.
void Actuator::drop_known(std::vector<Pending>& news) const {
    if (state_.has_gone_back) {
        const auto known = std::find_if(news.rbegin(), news.rend(), [&](const Pending& command) {
            return state_.was_done(command.cursor).has_value() ||
                   std::ranges::count(state_.commands, command.cursor, &Pending::cursor) > 0;
        });
        news.erase(news.begin(), known.base());
    }
}

std::vector<Pending> Actuator::read_passed(const Inbox& inbox, const std::vector<Pending>& news) const {
    std::vector<Pending> passed = inbox.read_after("").value_or(InboxReading{}).commands;
    const LogIndex end = news.empty() ? inbox.view.delivered + 1 : news.front().index;
    std::erase_if(passed, [&](const Pending& command) {
        return command.index >= end ||
               (command.seen.is_superseded && state_.was_done(command.cursor) != true) ||
               std::ranges::count(state_.commands, command.cursor, &Pending::cursor) > 0;
    });
    return passed;
}

// Release 3.0.0, which kept no outcomes, made an unsafe move though a later command only lacked its proof.
void Actuator::look_past_former_move(const Inbox& inbox, std::vector<Pending>& news) const {
    if (has_read_ || state_.has_gone_back || !inbox.view.is_caught_up || state_.commands.empty()) {
        return;
    }
    const Pending& last = state_.commands.front();
    if (!last.moved_in || last.is_safe || state_.was_done(last.cursor)) {
        return;
    }
    std::vector<Pending> later = read_passed(inbox, news);
    std::erase_if(later, [&](const Pending& command) {
        return command.index <= last.index || state_.was_done(command.cursor) ||
               std::ranges::count(state_.owed, command.cursor, &Report::cursor) > 0;
    });
    for (Pending& command : later) {
        command.seen.applies &= command.seen.reported != Outcome::failed;
    }
    news.insert(news.begin(), later.begin(), later.end());
}

// The cursor may have passed the safe position that is now the last one commanded: what followed it was given
// up with its history, or 3.0.0 had no proof of it.
void Actuator::look_back(const Inbox& inbox, std::vector<Pending>& news) {
    const bool has_position = std::ranges::any_of(state_.commands, [&](const Pending& command) {
        return !state_.has_gone_back || (command.moved_in && (command.is_safe || !command.cursor.empty()));
    });
    if ((has_read_ && !state_.has_gone_back) || state_.topic.once ||
        (cursor_.empty() && state_.outcomes.empty()) || !inbox.view.is_caught_up || has_position) {
        return;
    }
    for (Pending& command : to_judge_again(read_passed(inbox, news))) {
        if (state_.was_done(command.cursor) == true) {
            command.seen.reported = Outcome::done;
        }
        std::erase_if(state_.outcomes, [&](const auto& outcome) { return outcome.first == command.cursor; });
        command.is_timely = std::erase(state_.overtaken, command.cursor) > 0;
        news.insert(news.begin(), std::move(command));
    }
}

std::vector<Pending> Actuator::to_judge_again(std::vector<Pending> passed) const {
    std::vector<Pending> found;
    std::size_t through_safe = 0;
    for (; !passed.empty(); passed.pop_back()) {
        Pending& command = passed.back();
        const std::optional<bool> was_done = state_.was_done(command.cursor);
        const bool has_failed = state_.has_gone_back && was_done == false;
        const bool has_ended =
            command.seen.reported == Outcome::failed || (!state_.has_gone_back && was_done);
        const bool was_overtaken = std::ranges::count(state_.overtaken, command.cursor) > 0;
        if (command.is_call_off ||
            (has_failed ? was_overtaken && !is_safe(command) : !command.request.fault.empty())) {
            continue;
        }
        if (!has_failed && (!is_safe(command) || has_ended)) {
            break;
        }
        // One that was refused stays so, and keeps its effect on those before it.
        command.seen.was_refused |= !is_safe(command);
        command.seen.applies &= !has_failed || was_overtaken || !is_safe(command);
        found.push_back(command);
        through_safe = is_safe(command) ? found.size() : through_safe;
        if (!has_failed && command.until_start_s() <= 0) {
            break;
        }
    }
    found.resize(through_safe);
    return found;
}

void Actuator::renew(Pending& command, Pending again) const {
    const Sighting& before = command.seen;
    if (command.is_safe) {  // a time that was known here runs on, though the node forgets it
        const bool goes_by_node = !before.since_stamp_s && node_passed_s_ > 0;
        const double since_look_s = goes_by_node ? node_passed_s_ : around_.now_s() - situation_.now_s;
        const double passed_s = command.keeps_time ? since_look_s : 0;
        again.seen.since_stamp_min_s = std::max(
            again.seen.since_stamp_min_s, before.since_stamp_s.value_or(before.since_stamp_min_s) + passed_s);
    }
    // A report that its file knows nothing of is its own only if the card was full.
    if (has_read_ || (again.seen.reported == Outcome::done && again.until_start_s() > 0)) {
        again.seen.reported = before.reported;
    }
    // What an earlier release has understood stays so.
    if (again.seen.has_span || !command.request.fault.empty()) {
        command.request = std::move(again.request);
    }
    command.seen = again.seen;
}

void Actuator::note_situation(const NodeView& view, const InboxReading& reading, double began_s) {
    if (std::exchange(node_run_, reading.run) != reading.run) {
        found_through_.reset();
        situation_.complete_since_s.reset();
        for (Pending& command : state_.commands) {
            command.was_early &= command.is_safe;
        }
    }
    if (view.is_caught_up && !found_through_) {
        found_through_ = view.delivered;
    }
    const double now_s = around_.now_s();
    Situation& now = situation_;
    now.slowdown = view.slowdown;
    now.within_s = state_.topic.within_s.value_or(within_default_s * view.slowdown);
    now.late_max_s =
        late_max_s_.value_or(now.once ? event_late_default_s : position_late_default_s * view.slowdown);
    now.is_caught_up = view.is_caught_up;
    now.is_in_touch = view.is_in_touch;
    now.is_refilling = view.is_refilling;
    now.is_retired = view.is_retired;
    if (std::exchange(now.delivered, view.delivered) != view.delivered) {
        now.delivered_since_s = now_s;
    }
    // A node that was so slow to answer may have been frozen, and not yet know what it has missed.
    const bool is_complete = view.is_caught_up && view.lacks_nothing && now_s - began_s < settle_s;
    now.complete_since_s = is_complete ? std::optional{now.complete_since_s.value_or(now_s)} : std::nullopt;
    now.live = reading.live;
    now.off_roster = reading.off_roster;
}

bool Actuator::may_have_happened(const Pending& event, bool was_found) const {
    const bool lacks_record = state_.was_lost || (is_new_ && event.seen.before_installation);
    return event.cursor == interrupted_ || (lacks_record && was_found);
}

void Actuator::take_in(std::vector<Pending> commands) {
    std::erase_if(commands, [&](const Pending& command) {
        if (command.request.is_test && command.seen.applies && !command.seen.reported) {
            tests_.push_back(command.cursor);
        }
        return command.request.is_test;
    });
    const auto is_reported = [](const Pending& command) { return command.seen.reported.has_value(); };
    state_.was_lost |= is_new_ && std::ranges::any_of(commands, is_reported);
    const auto was_found = [&](const Pending& command) {
        return command.index <= found_through_.value_or(command.index);
    };
    for (Pending& command : commands) {
        command.first_seen_s = command.since_s = around_.now_s();
        command.is_timely |= command.cursor == state_.timely;
        if (has_read_ && !is_new_ && !state_.has_gone_back) {
            command.seen.reported.reset();  // it is news here, so that is another reader's
        }
        // What it did in a history that is given up may have been later than any of these.
        command.may_be_outdated = state_.has_gone_back;
        command.predates_file = !state_.has_whole_record || state_.has_gone_back;
        command.may_have_happened = state_.topic.once && may_have_happened(command, was_found(command));
        put_unreadable_before(command.index, state_.commands);
        state_.commands.push_back(std::move(command));
    }
    std::ranges::sort(state_.commands, {}, &Pending::index);
    for (Pending& command : state_.commands) {
        command.is_safe = is_safe(command);
        command.was_found = was_found(command) && !command.was_early;
        // Another reader's "done" must neither hasten a move, nor stand for a safe event.
        const bool is_early = command.late_s().value_or(0) < 0;
        if (command.seen.reported == Outcome::done &&
            (is_early || (state_.topic.once && command.is_safe && !command.may_have_happened))) {
            command.seen.reported.reset();
        }
        // A move that could not be saved left nothing in the file.
        if (!has_read_ && !command.moved_in && command.seen.applies && command.request.fault.empty() &&
            command.late_s().value_or(0) >= 0) {
            state_.position = unknown_position;
        }
    }
    if (situation_.is_caught_up) {
        has_read_ = state_.has_whole_record = true;
        is_new_ = state_.has_gone_back = state_.was_lost = false;
    }
}

void Actuator::note_times(Pending& command) const {
    const bool is_early = command.late_s().value_or(0) < 0;
    command.was_early |= is_early;
    command.keeps_time |= is_early;
    command.may_have_happened &= !is_early;
    if (command.is_safe && command.seen.expiry == Expiry::expired) {
        const double then_s = command.seen.since_stamp_min_s - (situation_.now_s - command.first_seen_s);
        command.is_timely |= then_s < command.seen.expires_after_s;
    }
    if (command.is_safe) {
        // It may have been waiting for its start at the unit that this one replaces.
        const bool was_waiting =
            command.request.start_s && command.seen.before_installation && situation_.is_caught_up;
        command.is_timely |= command.seen.came_in_time || was_waiting;
    }
    // In doubt, a safe one counts as having come in time.
    command.is_timely |= command.seen.expiry == Expiry::live || (command.seen.expiry == Expiry::unknown &&
                                                                 command.is_safe && situation_.is_caught_up);
}

// A call-off is no move, so the position in force stays. But a siren that may be sounding can be called off
// only by stopping it, once no other command wants its sound.
void Actuator::obey_call_offs() {
    auto& [call_offs, moves, sounds] = state_.traces;
    std::erase_if(sounds, [&](const Sound& sound) {
        return state_.topic.once && !sound.has_program && around_.now_s() - sound.since_s > sound_max_s;
    });
    const auto is_new_call_off = [](const Pending& one) { return one.calls_off() && !one.moved_in; };
    for (const Pending& command : state_.commands | std::views::filter(is_new_call_off)) {
        if (std::ranges::none_of(call_offs,
                                 [&](const auto& known) { return known.given.index == command.index; })) {
            call_offs.push_back(directive_of(command, Worth::done));
        }
        sounds = sounds_after(command, sounds);
    }
    const std::string silencing = sounds.empty() ? state_.topic.silencing() : "";
    for (Pending& command : state_.commands | std::views::filter(is_new_call_off)) {
        command.request.action = silencing;
        command.is_safe = is_safe(command);
        command.is_timely = true;
        if (silencing.empty()) {
            record(command, "");
        }
        if (silencing.empty() && !command.seen.reported) {
            owe(state_, {{command.cursor, true}});
        }
    }
    std::erase_if(state_.commands,
                  [&](const Pending& one) { return silencing.empty() && is_new_call_off(one); });
}

void Actuator::note_sound(const Pending& command, bool has_program) {
    std::vector<Sound>& sounds = state_.traces.sounds;
    std::erase_if(sounds, [&](const Sound& sound) { return sound.command.given.index == command.index; });
    sounds.push_back({directive_of(command, Worth::done), around_.now_s(), has_program});
    sounds.back().command.kind = Directive::Kind::unsafe;
    sounds.back().command.start_s.reset();
    keep_last(sounds, sounds_max);
}

// A stop ends the sounds that were given before it, and must not silence a later one.
bool Actuator::is_outlasted(const Pending& command) {
    if (!state_.topic.once || !command.is_safe || state_.topic.is_sound(command.request.action)) {
        return false;
    }
    state_.traces.sounds = sounds_after(command, state_.traces.sounds);
    return !state_.traces.sounds.empty();
}

void Actuator::note_end(const Pending& command, const Fate& fate, std::vector<Report>& reports) {
    if (fate.kind == Fate::Kind::failed) {
        record(command, fate.reason, fate.is_overtaken);
        if (command.seen.precedes_skipped) {  // its node takes no report on it
            raise(fmt::format("dropped command {}", command.index));
        }
        // A unit that this one replaces may have carried out those from before its installation. Only the
        // last is what a crew still wants of this one.
        const bool is_wanted = fate.is_last && command.seen.applies && command.request.fault.empty();
        if ((!command.lacks_record() || is_wanted) && !command.seen.reported) {
            reports.push_back({command.cursor, false, fate.reason});
        }
    } else if (command.calls_off() && !command.moved_in && !command.seen.reported) {
        record(command, "");
        reports.push_back({command.cursor, true});
    }
    if (fate.may_have_moved) {
        trace_move(command);
    }
}

// Urgency makes the order of commands in doubt no line, so the last move alone does not tell what may follow.
void Actuator::trace_move(const Pending& command) {
    std::vector<Directive>& moves = state_.traces.moves;
    const Entry& given = command.seen.given;
    const auto is_it = [&](const Directive& move) {
        return move.given.index == command.index && move.given.stamp == given.stamp;
    };
    if ((given.span || given.stamp > 0) && !command.is_call_off && std::ranges::none_of(moves, is_it)) {
        moves.push_back(directive_of(command, Worth::done));
        keep_last(moves, moves_max);
    }
}

std::optional<Pending> Actuator::settle() {
    obey_call_offs();
    std::vector<Fate> fates = decide(state_.commands, state_.traces, situation_);
    keep_last(state_.traces.call_offs, call_offs_max);
    std::optional<Pending> chosen;
    std::vector<Pending> kept;
    std::vector<Report> reports;
    bool is_safe_due = false;
    is_undecided_ = is_move_near_ = false;
    next_start_s_ = std::numeric_limits<double>::infinity();
    if (has_read_) {
        state_.begun.clear();  // its command now has the record
    }
    for (auto next = fates.begin(); Pending & command : state_.commands) {
        Fate& fate = *next++;
        if (fate.kind == Fate::Kind::move && is_outlasted(command)) {
            fate.kind = Fate::Kind::failed;
            fate.reason = superseded_reason;
            is_undecided_ = true;  // another may be next
        }
        if (fate.has_ended()) {
            note_end(command, fate, reports);
            continue;
        }
        const Fate::Kind kind = fate.kind;
        plan_for(command, kind);
        if (kind == Fate::Kind::move) {
            chosen = command;
        }
        is_safe_due |= command.is_safe && (kind == Fate::Kind::held || kind == Fate::Kind::move);
        kept.push_back(std::move(command));
    }
    state_.commands = std::move(kept);
    owe(state_, std::move(reports));
    situation_.safe_due_since_s =
        is_safe_due ? std::optional{situation_.safe_due_since_s.value_or(situation_.now_s)} : std::nullopt;
    return chosen;
}

void Actuator::plan_for(Pending& command, Fate::Kind kind) {
    const bool is_doubted = kind == Fate::Kind::doubted;
    if (std::exchange(command.is_doubted, is_doubted) != is_doubted || !situation_.is_caught_up) {
        command.since_s = situation_.now_s;
    }
    bool is_imminent = kind == Fate::Kind::move;
    if (const std::optional<double> late_s = command.late_s(); kind == Fate::Kind::early && late_s) {
        next_start_s_ = std::min(next_start_s_, -*late_s);
        is_imminent = -*late_s < saves_ahead * save_s_;
    }
    // A slow card must not make it late. A restart that still finds it early knows that it has not happened.
    if (!command.is_safe && is_imminent) {
        state_.begun = command.cursor;
    }
    const bool is_held = kind == Fate::Kind::held;
    is_undecided_ |= is_held || is_doubted;
    is_move_near_ |= kind == Fate::Kind::move ||
                     (is_held && situation_.now_s - command.since_s < patience_s * situation_.slowdown);
}

bool Actuator::try_move(const Pending& command) {
    const NodeId unit = state_.unit;
    const std::string position = std::exchange(state_.position, unknown_position);
    state_.moves += state_.topic.once ? 0 : 1;
    if (state_.topic.once && command.is_safe) {
        std::ranges::find(state_.commands, command.cursor, &Pending::cursor)->may_have_happened = true;
    }
    if (!save() && state_.topic.once && !command.is_safe) {
        const std::string failure = "cannot save its state";  // a restart could repeat it
        record(command, failure);
        owe(state_, {{command.cursor, false, failure}});
        std::erase_if(state_.commands, [&](const Pending& one) { return one.cursor == command.cursor; });
        std::ignore = settle();
        return false;
    }
    if (situation_.is_caught_up) {
        ask_node([&] { reporter_.tell_position(state_); });
    }
    // Any request or write may have taken long. A safe action yields to no later command, or a stream of them
    // would starve it.
    if (!command.is_safe) {
        look();
        if (const std::optional<Pending> again = settle(); !again || again->cursor != command.cursor) {
            state_.position = state_.unit == unit ? position : unknown_position;
            return false;
        }
    }
    if (state_.topic.is_sound(command.request.action)) {
        note_sound(command, false);
    } else if (!command.is_call_off) {
        state_.traces.sounds.clear();
    }
    move(command);
    return true;
}

// An event is done once it has started, however long it lasts and whatever ends it.
void Actuator::move(const Pending& command) {
    around_.note(command.moved_in ? "once more: " + command.request.action
                                  : fmt::format("entry {}: {}", command.index, command.payload));
    const NodeId unit = state_.unit;
    const double began_s = around_.now_s();
    const bool may_last = state_.topic.once && !command.is_safe;
    bool has_started = false;
    situation_.safe_due_since_s.reset();
    Pending told = command;
    if (command.is_call_off) {  // a program need not know that word
        told.payload = "siren " + command.request.action + remark_in(command.payload);
    }
    situation_.running = command.cursor;
    std::string failure = play(told, [&] {
        const bool stops = must_stop(command);
        if (may_last && state_.unit == unit && around_.now_s() - began_s >= starting_s) {
            if (!std::exchange(has_started, true)) {
                std::ranges::for_each(state_.traces.sounds, [](Sound& sound) { sound.has_program = true; });
                note_move(command, "");
                save();
            }
            if (!stops && situation_.is_caught_up && !state_.owed.empty()) {
                ask_node([&] { reporter_.pay(state_, poll_s, situation_.slowdown); });
            }
        }
        return stops;
    });
    failure = may_last && failure == stopped ? "" : failure;
    if (around_.sense) {
        failure = await_position(command, began_s, std::move(failure));
    }
    situation_.running.clear();
    if (state_.unit != unit) {
        return;
    }
    std::erase_if(state_.traces.sounds, [&](const Sound& sound) {
        return sound.has_program || (sound.command.given.index == command.index && !failure.empty());
    });
    if (!around_.sense) {
        const bool is_there = failure.empty() && !state_.topic.once;
        state_.position = is_there ? state_.topic.as_declared(command.request.action) : unknown_position;
    }
    if (!has_started) {
        note_move(command, failure);
    } else if (!failure.empty()) {
        around_.note(fmt::format("entry {}: {}", command.index, failure));
        raise(failure);
    }
}

// A sound that has joined near the end gets a play of its own.
std::string Actuator::play(const Pending& told, const std::function<bool()>& asks_to_stop) {
    for (;;) {
        const double began_s = around_.now_s();
        std::string failure = around_.run(told, asks_to_stop);
        const auto is_cut_short = [&](const Sound& sound) {
            return sound.has_program &&
                   sound.since_s > std::max(began_s, around_.now_s() - situation_.within_s);
        };
        if (failure == stopped || std::ranges::none_of(state_.traces.sounds, is_cut_short)) {
            return failure;
        }
        std::erase_if(state_.traces.sounds, std::not_fn(is_cut_short));
    }
}

void Actuator::raise(const std::string& event) {
    state_.events.push_back(event);
    keep_last(state_.events, events_max);
    if (!failure_) {
        pay_events();
    }
}

void Actuator::pay_events() {
    while (!state_.events.empty() && around_.raise_event(state_.events.front())) {
        state_.events.erase(state_.events.begin());
    }
}

// One run answers all that have come. It gives way to any new command.
void Actuator::answer_tests() {
    const std::vector<std::string> tests = std::exchange(tests_, {});
    const auto has_news = [this, known = situation_.delivered] {
        failure_ = nullptr;
        look();
        return !state_.commands.empty() && state_.commands.back().index > known;
    };
    const std::string failure = around_.test ? around_.test(has_news) : "has no test";
    if (around_.test && !failure.empty() && failure != stopped) {
        const std::string text = state_.topic.word() + " failed its test";
        raise(short_text_fault(text) ? "failed its test" : text);
    }
    for (const std::string& cursor : tests) {
        owe(state_, {{cursor, failure.empty(), failure == stopped ? "busy" : failure}});
    }
}

// A motor may run on after its program has ended. A safe action does not wait for another's.
std::string Actuator::await_position(const Pending& command, double began_s, std::string failure) {
    const std::string& action = command.request.action;
    state_.position = around_.sense();
    for (; failure.empty() && !action.empty() && !is_result_of(state_.position, action);
         state_.position = around_.sense()) {
        std::ignore = must_stop(command);
        if (around_.now_s() - began_s >= state_.topic.timeout_s ||
            (situation_.safe_due_since_s && !command.is_safe)) {
            const std::string reason = "sensor says " + state_.position;
            return short_text_fault(reason) ? "sensor disagrees" : reason;
        }
    }
    return failure;
}

void Actuator::note_move(const Pending& command, const std::string& failure) {
    const auto is_it = [&](const Pending& one) { return one.cursor == command.cursor; };
    if (const auto kept = std::ranges::find_if(state_.commands, is_it); kept != state_.commands.end()) {
        kept->moved_in = around_.boot;
        kept->may_be_outdated = false;
    }
    if (command.is_safe || !state_.topic.once) {  // no sound ends a stop
        trace_move(command);
    }
    std::ignore = settle();
    state_.begun.clear();
    if (!state_.topic.once) {  // only one is in force
        std::erase_if(state_.commands, [&](const Pending& one) {
            return one.moved_in && !is_it(one) && (one.is_call_off || command.is_call_off);
        });
    }
    if (!failure.empty() && !command.is_safe) {
        std::erase_if(state_.commands, is_it);  // no boot tries it again
    }
    record(command, failure, command.is_safe);
    if (!command.moved_in && !command.seen.reported) {
        owe(state_, {{command.cursor, failure.empty(), failure}});
    }
}

// It reads on during a move, so that no command expires unseen behind it. A gate's move is never cut short,
// since its program may be all that stops the motor.
bool Actuator::must_stop(const Pending& running) {
    failure_ = nullptr;
    look();
    obey_call_offs();
    const bool is_event = state_.topic.once && !running.is_safe;
    const std::vector<Fate> fates = decide(state_.commands, state_.traces, situation_);
    for (auto fate = fates.begin(); const Pending& command : state_.commands) {
        Fate::Kind kind = fate++->kind;
        if (!command.is_safe || command.cursor == running.cursor) {
            continue;
        }
        if (state_.topic.once && !command.request.start_s) {  // it ends this one, whatever follows it
            kind = decide({&command, 1}, state_.traces, situation_).front().kind;
        }
        if (kind == Fate::Kind::move || kind == Fate::Kind::held) {
            situation_.safe_due_since_s = situation_.safe_due_since_s.value_or(situation_.now_s);
        }
        if (kind == Fate::Kind::move && is_event && sounds_after(command, state_.traces.sounds).empty()) {
            return true;
        }
    }
    // An event that is done may sound on for an hour. Another of its sort joins it.
    if (is_event && std::ranges::count(state_.commands, running.cursor, &Pending::cursor) == 0) {
        if (const std::optional<Pending> next = settle(); next && may_join(*next, running, state_.topic)) {
            note_sound(*next, true);
            note_move(*next, "");
        }
    }
    save();
    return false;
}

void Actuator::record(const Pending& command, const std::string& failure, bool may_count_again) {
    if (!failure.empty()) {
        around_.note(fmt::format("entry {}: {}", command.index, failure));
    }
    if (!command.moved_in) {
        state_.outcomes.emplace_back(command.cursor, failure.empty());
        keep_last(state_.outcomes, outcomes_max);
        if (may_count_again && !failure.empty()) {
            state_.overtaken.push_back(command.cursor);
            keep_last(state_.overtaken, outcomes_max);
        }
    }
}

// If the card is full it goes on from memory, and tries again at each step.
bool Actuator::save() {
    const double began_s = around_.now_s();
    const bool is_saved = around_.save(to_text(state_));
    save_s_ = std::clamp(around_.now_s() - began_s, save_s_, idle_s);
    return is_saved;
}

bool Actuator::is_safe(const Pending& command) const {
    return !state_.topic.safe.empty() && command.request.action == state_.topic.safe;
}

}  // namespace emberline::act
