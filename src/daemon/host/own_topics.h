#pragma once

#include "daemon/host/battery.h"
#include "daemon/host/chore_timer.h"
#include "daemon/host/standing_commands.h"

namespace emberline {

// What this unit says of itself: which of its topics a program serves, where each stands, and its battery.
// A restart forgets all but the topics, and what was posted since their last moves, which no program would
// say again. journal/unit-condition.md has the reasons.
class OwnTopics {
public:
    // It reads the battery from that folder of power supplies, unless a program tells it.
    OwnTopics(NodeHost& host, std::filesystem::path supplies);

    // A program reads the inbox for that topic, or for all if it is empty.
    void attend(const std::string& topic);
    // Tells whether a program that names no topic follows the inbox.
    void set_follower_test(std::function<bool()> test) { has_follower_ = std::move(test); }
    // These take what state_fault() passes, and throw InputError for one topic too many. With no topic, a
    // state is that of the main one.
    void post(const std::string& topic, const std::string& state);
    // Where the last move should have led. It gives way to a state that is posted.
    void guess(const std::string& topic, const std::string& position);
    // With a report on a command of that topic.
    void post_for_command(const std::string& topic, const std::string& state);
    // Some program serves that topic, since it has reported on a command of it.
    void note_report(const std::string& topic);
    // A program has carried that command out, and has reported it before.
    void recall_done(LogIndex index);
    // Another move outdates what was posted. A program that has a sensor names none.
    void note_move(const std::string& topic, const std::string& move);
    // All that it has been told outlives a restart, if it should, once this is durable.
    WriteId save(Node& node) const;
    void set_battery(std::optional<std::uint8_t> percent);
    [[nodiscard]] std::string position_of(const std::string& topic) const;

    [[nodiscard]] const std::vector<TopicReport>& reports() const { return state_.topics; }
    [[nodiscard]] std::size_t astray() const { return astray_; }  // of those
    [[nodiscard]] std::vector<std::string> alarms() const;

private:
    struct Slot {
        std::optional<WallTime> attended;
        bool had_own_program = false;  // in an earlier boot, so a reader that names no topic is another's
        std::string move;
        std::string guess;
        std::string posted;

        [[nodiscard]] bool has_position() const { return !guess.empty() || !posted.empty(); }
        [[nodiscard]] bool is_in_use() const { return attended || has_position(); }
    };
    struct Wanted {
        LogHash hash = 0;
        std::string action;
        bool is_done = false;
    };
    // Something that the consoles are told once it has lasted.
    struct Trouble {
        WallTime since;
        bool is_told = false;
    };

    [[nodiscard]] Slot& slot(const std::string& topic);
    [[nodiscard]] std::string kind() const;
    void tell_position();
    void gather_positions();
    void keep_outcomes(const Node& node);
    void look_soon();
    void look(Node& node, Instant now);
    [[nodiscard]] std::optional<bool> readiness(const std::string& topic, bool has_command) const;
    [[nodiscard]] std::map<std::string, LogIndex> wanted_commands(Node& node, Instant now);
    // As exactly as a program gave it. The unit's state may have no room for that.
    [[nodiscard]] std::string place_of(const std::string& topic) const;
    [[nodiscard]] std::optional<std::string> missed_action(const TopicReport& report) const;
    void raise(Node& node, Instant now, const std::map<std::string, WallDuration>& troubles);

    NodeHost& host_;
    ChoreTimer timer_;
    StandingCommands standing_;
    std::function<bool()> has_follower_ = [] { return false; };
    std::map<std::string, Slot> slots_;  // "" is for programs that name no topic
    UnitState state_;
    BatteryGauge gauge_;
    bool is_battery_posted_ = false;  // a program's word stands
    bool will_look_ = false;
    std::size_t astray_ = 0;
    std::map<LogIndex, Wanted> wanted_;
    std::map<std::string, Trouble> troubles_;
    std::optional<WallTime> raised_;
};

}  // namespace emberline
