#pragma once

#include <exception>

#include "cli/act/reporter.h"

namespace emberline::act {

// All that an Actuator touches.
struct Surroundings {
    std::function<ApiReply(const std::string& method, const std::string& target, double most_s,
                           const LineHandler& on_line)>
        node;
    // Gives the reason for a failure, or nothing. It keeps asking whether to stop.
    std::function<std::string(const Pending&, const std::function<bool()>& must_stop)> run;
    std::function<bool(std::string_view text)> save;
    std::function<double()> now_s;
    std::function<void(const std::string&)> note;
    std::function<bool(const std::string&)> raise_event;  // false if it is to be tried again
    std::string boot;                                     // names this boot of the machine
    std::function<std::string()> sense;                   // gives the true position. Empty with no sensor
    std::function<std::string(const std::function<bool()>& must_stop)> test;  // as `run`. Empty with none
};

// Carries out one topic's commands at one unit. It gathers what decide() needs, and does what that says.
class Actuator {
public:
    Actuator(Topic topic, std::optional<double> late_max_s, TopicState saved, Surroundings surroundings);
    Actuator(const Actuator&) = delete;
    Actuator& operator=(const Actuator&) = delete;

    // Reads to the end of the log, and makes at most one move. Gives the seconds until the next step is due,
    // even if nothing comes after end(). If the node gives no answer, it does what it can, and then throws.
    [[nodiscard]] double step();
    [[nodiscard]] const std::string& end() const { return cursor_; }

private:
    // Keeps its failure for the end of the step, and asks no more until then.
    void ask_node(const std::function<void()>& requests);
    [[nodiscard]] double call_limit_s() const;
    void look();
    void serve(const NodeView& view);
    [[nodiscard]] InboxReading read_on(const Inbox& inbox);
    void retry_failed_safe_move();
    void read_again(const Inbox& inbox, const InboxReading& reading);
    // False if it no longer counts.
    [[nodiscard]] bool read_again(const Inbox& inbox, const InboxReading& reading, Pending& command);
    void drop_known(std::vector<Pending>& news) const;
    // The commands before the news that it no longer holds.
    [[nodiscard]] std::vector<Pending> read_passed(const Inbox& inbox,
                                                   const std::vector<Pending>& news) const;
    void look_past_former_move(const Inbox& inbox, std::vector<Pending>& news) const;
    void look_back(const Inbox& inbox, std::vector<Pending>& news);
    // Newest first, back to the last safe one that has not failed.
    [[nodiscard]] std::vector<Pending> to_judge_again(std::vector<Pending> passed) const;
    void renew(Pending& command, Pending again) const;
    [[nodiscard]] bool may_have_happened(const Pending& event, bool was_found) const;
    void take_in(std::vector<Pending> commands);
    void note_situation(const NodeView& view, const InboxReading& reading, double began_s);
    void note_times(Pending& command) const;
    void gather_evidence(const NodeView& view);

    void obey_call_offs();
    void note_sound(const Pending& command, bool has_program);
    [[nodiscard]] bool is_outlasted(const Pending& command);
    void note_end(const Pending& command, const Fate& fate, std::vector<Report>& reports);
    void trace_move(const Pending& command);
    // Decides, and drops the commands that have ended. Gives the one to move.
    [[nodiscard]] std::optional<Pending> settle();
    void plan_for(Pending& command, Fate::Kind kind);
    [[nodiscard]] bool try_move(const Pending& command);
    void move(const Pending& command);
    // Runs the program of an event that may last. Gives the reason for a failure, or nothing.
    [[nodiscard]] std::string play(const Pending& told, const std::function<bool()>& asks_to_stop);
    void answer_tests();
    void raise(const std::string& event);
    void pay_events();
    // Gives the reason for a failure, or nothing.
    [[nodiscard]] std::string await_position(const Pending& command, double began_s, std::string failure);
    void note_move(const Pending& command, const std::string& failure);
    [[nodiscard]] bool must_stop(const Pending& running);
    void record(const Pending& command, const std::string& failure, bool may_count_again = false);
    bool save();
    [[nodiscard]] bool is_safe(const Pending& command) const;

    Surroundings around_;
    NodeCall node_;
    Reporter reporter_;
    TopicState state_;
    std::optional<double> late_max_s_;  // nothing for the default
    Situation situation_;
    std::exception_ptr failure_;
    std::string interrupted_;         // what `begun` was at the start
    bool is_new_;                     // it had no file, and has yet to read to the log's end
    bool has_read_ = false;           // to the log's end
    std::string cursor_;              // past the saved one only by entries that mean nothing here
    std::vector<std::string> tests_;  // the cursors of those that are still to answer
    std::string node_run_;
    std::optional<double> node_clock_s_;  // at the last look. On a simulated medium it is the faster one
    double node_passed_s_ = 0;
    std::optional<LogIndex> found_through_;  // what the log held when this process or its node started
    double save_s_ = 0;                      // the longest that a save has taken
    double sensed_s_ = -std::numeric_limits<double>::infinity();
    // Of the last decision.
    double next_start_s_ = 0;  // from then
    bool is_undecided_ = false;
    bool is_move_near_ = false;
};

}  // namespace emberline::act
