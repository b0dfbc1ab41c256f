#include "daemon/host/own_topics.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <ranges>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "daemon/host/unit_condition.h"
#include "daemon/words/instruction.h"
#include "daemon/words/position.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds look_interval = 1s;
// It is saved in the place of a state, which only a slot with a move keeps.
constexpr const char* own_program_mark = "served";
constexpr std::size_t looked_back_max = 256;
// `emberline act` reads every 5 s, so a frozen one shows too.
constexpr WallDuration attendance = 15s;
// A program may post its state just after its report, and a service may be restarting.
constexpr WallDuration astray_patience = 3s;
constexpr WallDuration unready_patience = 45s;
constexpr WallDuration event_gap = 30s;  // a sensor that flaps must not fill the air

std::string fitting(std::string text, std::string otherwise) {
    return short_text_fault(text) ? std::move(otherwise) : std::move(text);
}

}  // namespace

OwnTopics::OwnTopics(NodeHost& host, std::filesystem::path supplies)
    : host_(host),
      timer_(host.loop(), host,
             [this](Node& node, Instant now) {
                 timer_.run_after(look_interval);
                 if (has_follower_()) {
                     attend("");
                 }
                 look(node, now);
             }),
      standing_(looked_back_max, host.pace()),
      gauge_(std::move(supplies)) {
    for (BitReader in{host.node().saved_positions()}; in.ok() && in.bits_left() >= CHAR_BIT;) {
        Slot& saved = slots_[read_short_text(in)];
        saved.move = read_short_text(in);
        saved.posted = read_short_text(in);
        saved.had_own_program = !saved.move.empty() || std::exchange(saved.posted, "") == own_program_mark;
    }
    timer_.run_after(look_interval);
}

WriteId OwnTopics::save(Node& node) const {
    BitWriter out;
    for (const auto& [topic, each] : slots_) {
        if (!topic.empty()) {
            const std::string mark = each.attended || each.had_own_program ? own_program_mark : "";
            write_short_text(out, topic);
            write_short_text(out, each.move);
            write_short_text(out, each.move.empty() ? mark : each.posted);
        }
    }
    return node.save_positions(std::move(out).take());
}

OwnTopics::Slot& OwnTopics::slot(const std::string& topic) {
    if (!topic.empty() && !slots_.contains(topic) && slots_.size() - slots_.count("") >= topics_max &&
        std::erase_if(slots_,
                      [](const auto& one) { return !one.first.empty() && !one.second.is_in_use(); }) == 0) {
        throw InputError(fmt::format("a unit has at most {} topics", topics_max));
    }
    return slots_[topic];
}

std::string OwnTopics::kind() const {
    return host_.node().roster().label_at(host_.config().id, end_of_log).kind;
}

void OwnTopics::attend(const std::string& topic) {
    const std::optional<WallTime> last = std::exchange(slot(topic).attended, WallClock::now());
    if (!last || WallClock::now() - *last >= attendance) {
        host_.soon(std::bind_front(&OwnTopics::look, this));
    }
}

void OwnTopics::post(const std::string& topic, const std::string& state) {
    bool is_taken = false;
    if (const std::string main = main_topic(state_.topics); topic.empty()) {
        for (auto& [name, each] : slots_) {
            const std::string position = position_in(state, name, name == (main.empty() ? gate_topic : main));
            if (!name.empty() && (each.has_position() || !each.move.empty()) &&
                (state.empty() || !position.empty())) {
                each.posted = position;
                is_taken = true;
            }
        }
    }
    if (!is_taken) {
        slot(topic).posted = state;
    }
    tell_position();
}

void OwnTopics::post_for_command(const std::string& topic, const std::string& state) {
    const std::vector<std::string> topics = topics_of_kind(kind());
    const bool names_one = std::ranges::any_of(
        topics, [&](const std::string& one) { return !position_in(state, one, false).empty(); });
    const bool has_room = slots_.contains(topic) || slots_.size() < topics_max;
    const bool is_its_own = topics.size() > 1 && std::ranges::count(topics, topic) > 0;
    post(is_its_own && has_room && !names_one ? topic : "", state);
}

void OwnTopics::note_report(const std::string& topic) {
    if (const auto served = slots_.find(topic); served != slots_.end()) {
        served->second.had_own_program = false;
    }
}

void OwnTopics::recall_done(LogIndex index) {
    if (!host_.node().reported_outcome(index)) {
        host_.soon([index](Node& node, Instant now) {
            std::ignore = node.report_outcome(now, index, Outcome::done);
        });
    }
}

void OwnTopics::guess(const std::string& topic, const std::string& position) {
    Slot& guessed = slot(topic);
    if (!guessed.has_position()) {  // a sensor may have come first
        const bool is_main =
            topic == gate_topic || std::ranges::count(topics_of_kind(kind()), gate_topic) == 0;
        guessed.posted = position_in(slots_[""].posted, topic, is_main);
        slots_[""].posted = guessed.posted.empty() ? slots_[""].posted : "";
    }
    guessed.guess = position;
    tell_position();
}

void OwnTopics::note_move(const std::string& topic, const std::string& move) {
    Slot& moved = slot(topic);
    if (const std::string last = std::exchange(moved.move, move); !last.empty() && last != move) {
        moved.posted.clear();
    }
}

void OwnTopics::set_battery(std::optional<std::uint8_t> percent) {
    state_.battery_percent = percent;
    is_battery_posted_ = percent.has_value();
    tell_position();
}

std::string OwnTopics::position_of(const std::string& topic) const {
    const auto found = slots_.find(topic);
    if (found == slots_.end()) {
        return "";
    }
    const Slot& known = found->second;
    return known.posted.empty() ? known.guess : known.posted;
}

// At once, so that a receipt that is about to be saved carries it.
void OwnTopics::tell_position() {
    gather_positions();
    host_.soon([this](Node& node, Instant) { node.report_state(state_); });
}

void OwnTopics::gather_positions() {
    std::map<std::string, std::string> positions;
    for (const auto& [topic, each] : slots_) {
        if (topic.empty() || !each.has_position()) {
            continue;
        }
        positions[topic] = position_of(topic);
        if (std::ranges::count(state_.topics, topic, &TopicReport::name) == 0) {
            state_.topics.resize(std::min(state_.topics.size(), topics_max - 1));
            state_.topics.push_back({.name = topic, .is_ready = readiness(topic, false)});
        }
    }
    for (TopicReport& report : state_.topics) {
        report.has_position = positions.contains(report.name);
    }
    // A gate's own program may name no topic, beside an `act` for its light.
    if (const std::string plain = position_of(""); !plain.empty() && !positions.empty()) {
        positions.emplace(gate_topic, position_in(plain, gate_topic, true));
    }
    std::set<std::string> troubled;
    for (const TopicReport& report : state_.topics) {
        if (missed_action(report) || action_for(place_of(report.name)) == unknown_position) {
            troubled.insert(report.name);
        }
    }
    state_.text = positions.empty() ? position_of("") : state_of(std::move(positions), troubled);
}

std::optional<bool> OwnTopics::readiness(const std::string& topic, bool has_command) const {
    const auto attended = [&](const std::string& name) {
        return slots_.contains(name) ? slots_.at(name).attended : std::nullopt;
    };
    const bool is_apart =
        slots_.contains(topic) && slots_.at(topic).had_own_program && topics_of_kind(kind()).size() > 1;
    // A program that names its topic is the one to carry it out, whoever else reads.
    const std::optional<WallTime> last = attended(topic) || is_apart ? attended(topic) : attended("");
    // The kind may be blank, and the program may not have come back after a restart.
    const bool had_program = has_command && slots_.contains(topic) && has_topic(kind(), topic);
    if (!needs_program(kind(), topic, has_command) && !attended(topic) && !had_program) {
        return std::nullopt;
    }
    return last && WallClock::now() - *last < attendance;
}

std::string OwnTopics::place_of(const std::string& topic) const {
    const std::string own = position_of(topic);
    return position_in(own.empty() ? position_of("") : own, topic, !own.empty() || topic == gate_topic);
}

// Of a command that was done, if the position is now another.
std::optional<std::string> OwnTopics::missed_action(const TopicReport& report) const {
    const auto known = wanted_.find(report.index);
    const std::string position = place_of(report.name);
    if (known == wanted_.end() || !known->second.is_done || known->second.action.empty() ||
        position.empty() || action_for(position) == unknown_position ||
        is_result_of(position, known->second.action)) {
        return std::nullopt;
    }
    return known->second.action;
}

// Of each topic: the one that holds, or else the one that waits.
std::map<std::string, LogIndex> OwnTopics::wanted_commands(Node& node, Instant now) {
    const NodeId self = host_.config().id;
    const auto appraise = [&](const Entry& entry, const Directive& command) {
        const std::optional<Outcome> outcome = node.reported_outcome(entry.index);
        if (!outcome) {
            return command.worth;
        }
        return outcome == Outcome::done ? Worth::done : Worth::bad;
    };
    StandingCommands::Found found = standing_.find(node, now, self, host_.delivered(), appraise);
    std::vector<std::string> served = topics_of_kind(kind());
    std::ranges::copy(slots_ | std::views::keys, std::back_inserter(served));
    if (std::ranges::any_of(served, [&](const std::string& topic) {
            return !topic.empty() && topic != message_topic && !found.wanted.contains(topic);
        })) {
        if (!standing_.look_further_back(node, now, self)) {
            look_soon();
        }
    }
    found.wanted.merge(found.waiting);
    return std::move(found.wanted);
}

// By way of the loop, so that frames and requests come between.
void OwnTopics::look_soon() {
    if (!std::exchange(will_look_, true)) {
        boost::asio::post(host_.loop(), [this] {
            host_.soon([this](Node& node, Instant now) {
                will_look_ = false;
                look(node, now);
            });
        });
    }
}

// The node keeps only its latest outcomes, of any topic. Those that hold must stay among them.
void OwnTopics::keep_outcomes(const Node& node) {
    for (auto& [index, wanted] : wanted_) {
        if (wanted.is_done) {
            recall_done(index);
        }
        wanted.is_done |= node.reported_outcome(index) == Outcome::done;
    }
}

void OwnTopics::look(Node& node, Instant now) {
    if (!is_battery_posted_) {
        state_.battery_percent = gauge_.level();
    }
    const NodeId self = host_.config().id;
    if (node.is_caught_up() && !standing_.read_on(node, now, self, host_.delivered())) {
        return look_soon();  // what it has said stands meanwhile
    }
    std::map<std::string, LogIndex> topics;
    if (node.is_caught_up()) {
        topics = wanted_commands(node, now);
    }
    topics.erase("");
    const auto checked = std::exchange(wanted_, {});
    for (LogIndex& index : topics | std::views::values) {
        if (const auto same = checked.find(index);
            same != checked.end() && node.hash_at(index) == same->second.hash) {
            wanted_.insert(*same);
        } else if (const std::optional<Entry> entry = node.entry(index);
                   entry && standing_.stands(self, *entry)) {
            wanted_[index] = {entry->hash, instruction_of(*entry).action};
        } else {
            index = 0;
        }
    }
    keep_outcomes(node);
    for (const std::string& topic : topics_of_kind(kind())) {
        if (readiness(topic, false).has_value()) {
            topics.emplace(topic, 0);
        }
    }
    for (const auto& [topic, each] : slots_) {
        if (each.is_in_use()) {
            topics.emplace(topic, 0);
        }
    }
    topics.erase("");
    state_.topics.clear();
    for (const auto& [topic, index] : topics) {
        state_.topics.push_back({.name = topic, .is_ready = readiness(topic, index > 0), .index = index});
    }
    std::ranges::stable_sort(state_.topics, {}, [](const TopicReport& one) {  // the last may find no room
        return std::pair{!one.is_ready.has_value(), !is_usual_topic(one.name)};
    });
    state_.topics.resize(std::min(state_.topics.size(), topics_max));
    gather_positions();
    node.report_state(state_);
    save(node);

    std::map<std::string, WallDuration> troubles;
    astray_ = 0;
    for (const TopicReport& report : state_.topics) {
        if (const std::optional<std::string> action = missed_action(report)) {
            ++astray_;
            const std::string position = action_for(place_of(report.name));
            troubles[fitting(fmt::format("{} is {}, not {}", report.name, position, *action),
                             "not as wanted")] = astray_patience;
        }
        if (report.is_ready == false) {
            troubles[fitting(report.name + " is not ready", "not ready")] = unready_patience;
        }
    }
    raise(node, now, troubles);
}

// A census runs only while somebody looks, and an event reaches every console.
void OwnTopics::raise(Node& node, Instant now, const std::map<std::string, WallDuration>& troubles) {
    const WallTime wall = WallClock::now();
    std::erase_if(troubles_, [&](const auto& trouble) { return !troubles.contains(trouble.first); });
    for (const auto& [text, patience] : troubles) {
        Trouble& trouble = troubles_.try_emplace(text, Trouble{wall}).first->second;
        if (!trouble.is_told && wall - trouble.since >= patience &&
            (!raised_ || wall - *raised_ >= event_gap)) {
            trouble.is_told = node.raise_event(now, text).has_value();
            raised_ = wall;
        }
    }
}

std::vector<std::string> OwnTopics::alarms() const {
    std::vector<std::string> alarms;
    for (const auto& [topic, each] : slots_) {
        if (!topic.empty() && each.attended && WallClock::now() - *each.attended < attendance &&
            !has_topic(kind(), topic)) {
            alarms.push_back(
                fmt::format("A program serves the topic {0}, which this unit's kind lacks, so consoles send "
                            "it no command. "
                            "Add {0} to its kind in the roster.",
                            topic));
        }
    }
    return alarms;
}

}  // namespace emberline
