#pragma once

#include <functional>

#include "cli/timeline/source.h"

namespace emberline {

// Makes one timeline of several consoles' exports. Entries keep the log's order, and each note goes between
// them by its time. It holds the notes in memory, and one entry of each source.
class TimelineMerge {
public:
    using RowHandler = std::function<void(const TimelineRow&, double progress)>;

    // Unless `is_all`, it leaves out earlier incidents. Throws InputError, as run() does.
    TimelineMerge(std::vector<TimelineSource> sources, bool is_all);

    [[nodiscard]] MeshId mesh() const { return sources_.front().mesh(); }
    [[nodiscard]] const Directory& units() const { return units_; }
    [[nodiscard]] LogIndex skipped() const { return skipped_; }  // the last index that it leaves out
    // Gives a sentence for each way in which the timeline is incomplete or in doubt.
    std::vector<std::string> run(const RowHandler& on_row);

private:
    using Sources = std::vector<TimelineSource*>;

    void gather_notes();
    void drop_logged(std::vector<const SourceNote*>& notes);
    [[nodiscard]] Sources at_next_index();
    // Takes the sources that have the same entry as the first out of `here`, and adds up what they know of
    // it.
    [[nodiscard]] LogLine combine(Sources& here, Sources& agreeing);
    void compare_clocks(const LogLine& one, const LogLine& other);
    void follow_time(const LogLine& line);
    void note_sender(const LogLine& line, const Sources& agreeing);
    [[nodiscard]] std::optional<TimelineRow> row_of(const LogLine& line, const Sources& agreeing,
                                                    bool is_forked);
    [[nodiscard]] TimelineRow named_before(LogIndex index, TimelineRow note) const;
    [[nodiscard]] bool ends_early(const TimelineSource& source) const;
    [[nodiscard]] std::vector<std::string> gaps() const;

    std::vector<TimelineSource> sources_;
    Directory units_;
    LogIndex skipped_ = 0;
    std::vector<TimelineRow> notes_;  // by time
    // By console, the first and last of its entries that no logbook of its own accounts for.
    std::map<NodeId, std::pair<LogIndex, LogIndex>> unaccounted_;
    LogIndex indexes_seen_ = 0;
    LogIndex last_index_ = 0;
    std::optional<LogIndex> first_fork_;
    std::chrono::seconds skew_{};
    std::pair<NodeId, NodeId> skewed_clocks_;
    std::chrono::seconds latest_time_{};
    std::optional<LogIndex> first_step_back_;
};

}  // namespace emberline
