#pragma once

#include "cli/act/inbox_reading.h"
#include "cli/act/topic_state.h"

namespace emberline::act {

// All that an Actuator touches.
struct Surroundings {
    NodeCall node;
    std::function<std::string(const Pending&)> run;  // gives the reason for a failure, or nothing
    std::function<bool(const TopicState&)> save;
    std::function<std::vector<TopicState>()> other_topics;
    std::function<double()> now_s;
    std::function<void(double seconds)> sleep;
    std::function<void(const std::string&)> note;
    std::string boot;  // names this boot of the machine
};

// Carries out one topic's commands at one unit. It owns the cursor, the waits and the reports.
class Actuator {
public:
    Actuator(Topic topic, std::optional<double> late_max_s, TopicState saved, Surroundings surroundings);

    // Reads to the end of the log, and acts on the newest command alone. Gives the seconds until the next
    // step is due, even if nothing comes after end(). Throws CommandFailure if the node gives no answer for
    // now.
    [[nodiscard]] double step();
    // The node may have restarted.
    void on_outage();
    [[nodiscard]] const std::string& end() const { return end_; }

private:
    // How long something has been so without a break.
    class Spell {
    public:
        [[nodiscard]] bool has_lasted(bool is_so, double now_s, double length_s);

    private:
        std::optional<double> since_s_;
    };

    void serve(NodeId unit);
    [[nodiscard]] InboxReading look();
    [[nodiscard]] double deal_with(const InboxReading& reading);
    // Whether no command that supersedes it is likely to be on its way.
    [[nodiscard]] bool is_last_word(const Pending& command, const InboxReading& reading);
    [[nodiscard]] bool lacks_evidence(const Pending& command, const NodeView& view) const;
    void ask_for_evidence(const Pending& command) const;
    [[nodiscard]] bool has_all_before_start(const Pending& command) const;
    [[nodiscard]] bool still_holds(const Pending& command);
    // The reason for a failure, which may be empty. Nothing if the next step must choose again.
    [[nodiscard]] std::optional<std::string> obey(const Pending& command);
    [[nodiscard]] std::string move(const Pending& command);
    [[nodiscard]] bool has_lost_position() const;
    [[nodiscard]] bool was_last_move_safe() const;
    [[nodiscard]] bool may_repeat_move(const InboxReading& reading) const;
    void regain_position(bool is_last_word);
    void pass_over(std::span<const Pending> commands, const Pending* except = nullptr);
    void owe(const Pending& command, bool is_done, std::string reason);
    void advance_to(const std::string& cursor, bool has_moved = false);
    [[nodiscard]] std::string state_query(const std::string& position) const;
    void tell_position(const std::string& position) const;
    void pay_reports();

    Surroundings around_;
    TopicState state_;
    std::optional<double> late_max_s_;  // nothing for the default
    Limits limits_;
    NodeView view_;            // at the start of this step
    std::string interrupted_;  // what `begun` was at the start
    std::string cursor_;       // past the saved one only by entries that mean nothing here
    std::string end_;
    std::string awaited_;                    // the cursor of the last command that was due
    std::optional<LogIndex> found_through_;  // what the log held when this process or its node started
    bool has_read_ = false;
    bool is_settled_ = false;
    Spell lacking_nothing_;
    Spell holding_safe_;
    Spell awaiting_;
    Spell doubting_;
    Spell lacking_safe_position_;
};

}  // namespace emberline::act
