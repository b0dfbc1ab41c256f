#include "cli/act/actuator.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "cli/operate/node_target.h"
#include "core/base/short_text.h"
#include "daemon/http/exchange.h"
#include "daemon/http/url.h"

namespace emberline::act {
namespace {

// These six are multiplied by the radio's slow-down.
constexpr double within_default_s = 60;
constexpr double settle_s = 5;  // a node that hears the mesh learns within this that it has missed something
constexpr double safe_held_s = 20;  // at most, since a node that is paused or cut off may never learn more
constexpr double doubt_held_s = 20;
constexpr double evidence_lead_s = 5;  // by which the evidence for a timed move may precede its start
constexpr double position_late_default_s = 20;  // the mesh answers a request for evidence only every 10 s

constexpr double event_late_default_s = 2;
constexpr double poll_s = 0.2;
constexpr double close_poll_s = 0.05;
constexpr double idle_s = 5;
constexpr double clock_speed_max = 20;  // of a node on a simulated medium, over this process's
constexpr double reporting_s =
    2;  // at a stretch: each report waits for the card, and a command may have come

// One flood holds this many reports and reasons. More would hold up the report on the newest command.
constexpr std::size_t owed_max = 64;
constexpr std::size_t reasons_max = 15;
constexpr std::size_t cursors_max = 64;

template <typename T>
void push_bounded(std::vector<T>& list, T value, std::size_t size_max) {
    if (list.size() >= size_max) {
        list.erase(list.begin());
    }
    list.push_back(std::move(value));
}

// An earlier report stands, or the node does not have that entry.
bool is_final(const ApiReply& reply) {
    const auto status = static_cast<HttpStatus>(reply.status);
    return reply.ok() || reply.is_refusal("behind_cursor") || reply.is_refusal("not_a_target") ||
           reply.is_refusal("invalid") ||
           (reply.failure.empty() && (status == HttpStatus::conflict || status == HttpStatus::gone));
}

}  // namespace

bool Actuator::Spell::has_lasted(bool is_so, double now_s, double length_s) {
    since_s_ = is_so ? std::optional{since_s_.value_or(now_s)} : std::nullopt;
    return since_s_ && now_s - *since_s_ >= length_s;
}

Actuator::Actuator(Topic topic, std::optional<double> late_max_s, TopicState saved, Surroundings surroundings)
    : around_(std::move(surroundings)),
      state_(std::move(saved)),
      late_max_s_(late_max_s),
      interrupted_(state_.begun),
      cursor_(state_.cursors.empty() ? "" : state_.cursors.back()) {
    state_.topic = std::move(topic);
    if (std::exchange(state_.boot, around_.boot) != around_.boot) {
        state_.position = unknown_position;
    }
    around_.save(state_);
}

void Actuator::on_outage() {
    found_through_.reset();
    lacking_nothing_ = holding_safe_ = doubting_ = {};
    regain_position(false);
}

double Actuator::step() {
    view_ = view_node(around_.node);
    serve(view_.id);
    is_settled_ =
        lacking_nothing_.has_lasted(view_.lacks_nothing, around_.now_s(), settle_s * view_.slowdown);
    if (!view_.is_caught_up) {
        on_outage();
        return poll_s;
    }
    found_through_ = found_through_.value_or(view_.delivered);
    limits_.slowdown = view_.slowdown;
    limits_.within_s = state_.topic.within_s.value_or(within_default_s * view_.slowdown);
    limits_.late_s = late_max_s_.value_or(state_.topic.once ? event_late_default_s
                                                            : position_late_default_s * view_.slowdown);
    const InboxReading reading = look();
    // A move that was cut short left nothing in the state. Only its command, still past the cursor, shows it.
    const auto is_move = [](const Pending& one) { return one.applies && one.request.fault.empty(); };
    if (!std::exchange(has_read_, true) && std::ranges::any_of(reading.commands, is_move)) {
        state_.position = unknown_position;
    }
    const double wait_s = deal_with(reading);
    const bool is_quiet = is_settled_ && reading.commands.empty();
    if (is_quiet && has_lost_position() && !may_repeat_move(reading)) {
        state_.last_move = {};
        around_.save(state_);
    }
    regain_position(is_quiet);
    pay_reports();
    return state_.owed.empty() && !has_lost_position() ? wait_s : std::min(wait_s, poll_s);
}

// Another unit's cursor has passed this one's commands by, and its last move was not meant for this place.
void Actuator::serve(NodeId unit) {
    if (state_.unit != no_node && state_.unit != unit) {
        state_ = {.topic = state_.topic, .boot = state_.boot};
        cursor_.clear();
        on_outage();
    }
    state_.unit = unit;
}

InboxReading Actuator::look() {
    std::vector<Topic> others;
    std::ranges::transform(around_.other_topics(), std::back_inserter(others), &TopicState::topic);
    std::optional<InboxReading> reading;
    while (!(reading = read_inbox(around_.node, view_, cursor_, state_.topic, others))) {
        if (!std::exchange(state_.has_gone_back, true)) {
            around_.note("the node no longer has the log that it gave; going back in it");
        }
        std::erase(state_.cursors, cursor_);
        cursor_ = state_.cursors.empty() ? "" : state_.cursors.back();
    }
    for (Pending& command : reading->commands) {
        // What it did in a history that is given up may have been later than any of these.
        command.restores = !state_.topic.once && !state_.has_gone_back && command.index <= found_through_;
        if (command.cursor == state_.timely) {
            command.expiry = Expiry::live;  // which is for its arrival: a sequence may last longer
        }
    }
    end_ = reading->end;
    return std::move(*reading);
}

double Actuator::deal_with(const InboxReading& reading) {
    const std::span<const Pending> commands = reading.commands;
    const std::optional<std::size_t> place = choose(commands, limits_);
    if (!place) {
        pass_over(commands);
        cursor_ = reading.end;
        if (!commands.empty() || state_.has_gone_back) {
            advance_to(reading.end);
        }
        return idle_s;
    }
    const Pending& chosen = commands[*place];
    const Ruling ruling = chosen.cursor == interrupted_ ? Ruling{Ruling::Kind::refuse, "interrupted"}
                                                        : rule_on(chosen, limits_);
    const bool is_doubted = ruling.kind == Ruling::Kind::doubt;
    if (!doubting_.has_lasted(is_doubted, around_.now_s(), doubt_held_s * view_.slowdown) && is_doubted) {
        lacking_nothing_ = {};  // a node that was cut off learns the time before what it has missed
        return poll_s;
    }
    if (ruling.kind != Ruling::Kind::refuse) {
        ask_for_evidence(chosen);
    }
    if (ruling.kind == Ruling::Kind::early) {
        if (std::exchange(state_.timely, chosen.cursor) != chosen.cursor) {
            around_.save(state_);
        }
        const double left_s = -chosen.late_s.value();
        const double wait_s = std::min(left_s, std::clamp(left_s / clock_speed_max, close_poll_s, idle_s));
        if (*place == 0) {
            return wait_s;
        }
        // Those before it are called off now, but a safe one holds until then.
        const InboxReading before{{commands.begin(), commands.begin() + static_cast<std::ptrdiff_t>(*place)},
                                  commands[*place - 1].cursor,
                                  reading.live};
        if (const auto safe = choose(before.commands, limits_);
            safe && commands[*safe].is_safe && !commands[*safe].request.start_s) {
            return std::min(wait_s, deal_with(before));
        }
        pass_over(before.commands);
        advance_to(before.end);
        return 0;
    }
    std::optional<std::string> failure = ruling.reason;
    const bool is_obeyed = ruling.kind == Ruling::Kind::obey;
    if (is_obeyed) {
        failure = is_last_word(chosen, reading) ? obey(chosen) : std::nullopt;
    }
    if (!failure) {
        return poll_s;
    }
    pass_over(commands, &chosen);
    if (is_obeyed || !chosen.before_installation) {
        owe(chosen, failure->empty(), *failure);
    }
    advance_to(reading.end, is_obeyed);
    return 0;
}

bool Actuator::is_last_word(const Pending& command, const InboxReading& reading) {
    const bool has_held = holding_safe_.has_lasted(command.is_safe && !view_.is_refilling, around_.now_s(),
                                                   safe_held_s * view_.slowdown);
    // A node that was frozen or cut off may never have known that it lacked this one, nor know of the next.
    if (std::exchange(awaited_, command.cursor) != command.cursor) {
        awaiting_ = {};
    }
    const bool has_waited =
        command.is_safe || awaiting_.has_lasted(true, around_.now_s(), settle_s * view_.slowdown);
    if (command.request.start_s) {
        return !lacks_evidence(command, view_);
    }
    return reading.live >= command.index || (is_settled_ && has_waited) || has_held;
}

// A relay may take 100 s to notice a cut, so silence does not show that nothing has called a move off.
// A siren keeps its turn though the mesh is gone.
bool Actuator::lacks_evidence(const Pending& command, const NodeView& view) const {
    return command.late_s && !command.is_safe && !state_.topic.once &&
           (!view.evidence_age_s || *view.evidence_age_s > *command.late_s + evidence_lead_s * view.slowdown);
}

void Actuator::ask_for_evidence(const Pending& command) const {
    if (lacks_evidence(command, view_) && command.late_s >= -evidence_lead_s * view_.slowdown) {
        if (const ApiReply reply = around_.node("POST", "/v1/renew-evidence"); !reply.ok()) {
            fail_with(reply);
        }
    }
}

// A busy node always has something that it has yet to save.
bool Actuator::has_all_before_start(const Pending& command) const {
    NodeView view = view_node(around_.node);
    if (lacks_evidence(command, view)) {
        return false;  // this view, unlike the step's, is later than the command's reading
    }
    const LogIndex known = view.newest;
    for (const double deadline_s = around_.now_s() + limits_.late_s;
         view.delivered < known && around_.now_s() < deadline_s; view = view_node(around_.node)) {
        around_.sleep(close_poll_s);
    }
    return view.delivered >= known && !view.is_refilling && (state_.topic.once || view.is_in_touch);
}

// The last look before a move, since any request or write may have taken long.
bool Actuator::still_holds(const Pending& command) {
    if (command.request.start_s && !command.is_safe && !has_all_before_start(command)) {
        return false;  // what it lacks may call this one off
    }
    const std::vector<Pending> commands = look().commands;
    const auto again = std::ranges::find(commands, command.cursor, &Pending::cursor);
    // A safe action yields to no later command, or a stream of them would starve it.
    return again != commands.end() && rule_on(*again, limits_).kind == Ruling::Kind::obey &&
           (command.is_safe ||
            choose(commands, limits_) == static_cast<std::size_t>(again - commands.begin()));
}

std::optional<std::string> Actuator::obey(const Pending& command) {
    if (state_.topic.once && !command.is_safe) {
        state_.begun = command.cursor;
        if (!around_.save(state_)) {
            return "cannot save its state";  // a restart could repeat it
        }
    }
    tell_position(unknown_position);
    if (!still_holds(command)) {
        return std::nullopt;
    }
    around_.note(fmt::format("entry {}: {}", command.index, command.payload));
    return move(command);
}

std::string Actuator::move(const Pending& command) {
    std::string failure = around_.run(command);
    state_.position = failure.empty() ? command.request.action : unknown_position;
    state_.last_move = {};
    if ((failure.empty() || command.is_safe) && !state_.topic.once) {
        state_.last_move = {around_.boot,
                            command.request.action,
                            {command.payload.begin(), command.payload.end()},
                            command.index,
                            command.has_expiry ? command.cursor : ""};
    }
    return failure;
}

bool Actuator::has_lost_position() const {
    return !state_.last_move.boot.empty() && state_.last_move.boot != around_.boot;
}

bool Actuator::was_last_move_safe() const {
    return !state_.topic.safe.empty() && state_.last_move.action == state_.topic.safe;
}

bool Actuator::may_repeat_move(const InboxReading& reading) const {
    const LastMove& last = state_.last_move;
    return was_last_move_safe() ||
           (last.index > reading.off_roster &&
            (last.expiring.empty() || is_surely_unexpired(around_.node, last.expiring)));
}

void Actuator::regain_position(bool is_last_word) {
    const bool is_safe = was_last_move_safe();
    const bool has_waited = lacking_safe_position_.has_lasted(is_safe && !view_.is_refilling, around_.now_s(),
                                                              safe_held_s * view_.slowdown);
    if (!has_lost_position() || !(is_last_word || has_waited)) {
        return;
    }
    const LastMove last = state_.last_move;
    around_.note("after a boot: " + last.action);
    if (const std::string failure = move({.index = last.index,
                                          .cursor = last.expiring,
                                          .payload = {last.payload.begin(), last.payload.end()},
                                          .request = {.action = last.action},
                                          .is_safe = is_safe,
                                          .has_expiry = !last.expiring.empty()});
        !failure.empty()) {
        around_.note(failure);
    }
    around_.save(state_);
}

// A unit that this one replaces may have carried out those from before its installation.
void Actuator::pass_over(std::span<const Pending> commands, const Pending* except) {
    const std::span<const Pending> answered = commands.last(std::min(commands.size(), owed_max));
    for (std::size_t left = answered.size(); const Pending& command : answered) {
        const bool has_room = left-- <= reasons_max;
        if (&command != except && !command.before_installation) {
            const std::string reason = command.cursor == interrupted_ ? "interrupted" : excuse(command);
            owe(command, false, has_room ? reason : "");
        }
    }
}

void Actuator::owe(const Pending& command, bool is_done, std::string reason) {
    if (!reason.empty()) {
        around_.note(fmt::format("entry {}: {}", command.index, reason));
    }
    push_bounded(state_.owed, {command.cursor, is_done, std::move(reason)}, owed_max);
}

// If the card is full it goes on from memory, and a restart repeats the last move at worst.
void Actuator::advance_to(const std::string& cursor, bool has_moved) {
    if (!has_moved && !was_last_move_safe()) {
        state_.last_move = {};  // it is no longer what was last asked for
    }
    cursor_ = cursor;
    push_bounded(state_.cursors, cursor, cursors_max);
    state_.has_gone_back = false;
    holding_safe_ = doubting_ = {};
    around_.save(state_);
}

// A unit has one state, so its topics share it, in the order of their names.
std::string Actuator::state_query(const std::string& position) const {
    std::map<std::string, std::string> positions{{state_.topic.name, position}};
    for (const TopicState& other : around_.other_topics()) {
        if (!other.topic.once) {
            positions.emplace(other.topic.name, other.position);
        }
    }
    std::string named;
    for (const auto& [topic, where] : positions) {
        named += fmt::format("{}{} {}", named.empty() ? "" : ", ", topic, where);
    }
    if (short_text_fault(named)) {
        named = unknown_position;
    }
    return "state=" + url_encoded(positions.size() == 1 ? position : named);
}

void Actuator::tell_position(const std::string& position) const {
    if (state_.topic.once) {
        return;
    }
    if (const ApiReply reply = around_.node("POST", "/v1/state?" + state_query(position)); !reply.ok()) {
        fail_with(reply);
    }
}

// The newest goes first. A node that refuses one must not hold up the next command.
void Actuator::pay_reports() {
    tell_position(state_.position);  // each time, since a node forgets it. Only a change goes on the air
    const std::size_t before = state_.owed.size();
    for (const double deadline_s = around_.now_s() + reporting_s;
         !state_.owed.empty() && around_.now_s() < deadline_s; state_.owed.pop_back()) {
        const Report& report = state_.owed.back();
        std::vector<std::string> query;
        if (!report.reason.empty()) {
            query.push_back("reason=" + url_encoded(report.reason));
        }
        if (!state_.topic.once) {
            query.push_back(state_query(state_.position));
        }
        if (!is_final(around_.node("POST",
                                   fmt::format("/v1/log/{}/{}?{}", url_encoded(report.cursor),
                                               report.is_done ? "done" : "failed", fmt::join(query, "&"))))) {
            break;
        }
    }
    if (state_.owed.size() != before) {
        around_.save(state_);
    }
}

}  // namespace emberline::act
