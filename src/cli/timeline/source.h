#pragma once

#include <set>

#include "cli/operate/line_reader.h"
#include "cli/timeline/row.h"
#include "core/entry/try_tag.h"
#include "core/port/former_roster.h"
#include "daemon/api/log_line.h"

namespace emberline {

struct SourceNote {
    std::string id;
    TimelineRow row;  // with no kind if it only withdraws an earlier note
    bool is_final = true;
    std::optional<std::uint64_t> try_hash;  // of a command, unless release 3.0.0 noted it
};

// What stands before the entries of a .logbook file. A plain export has none of it.
struct SourceHead {
    std::optional<NodeId> console;
    std::set<NodeId> consoles;  // of the mesh, if this one was stopped
    std::map<NodeId, std::string> names;
    FormerLabels former_names;
    std::set<LogIndex> orders;    // those in force
    LogIndex orders_through = 0;  // that list is whole up to here
    LogIndex inherited = 0;       // but has none of so many first entries
    LogIndex incident_began_at = 0;
    std::vector<SourceNote> notes;
    std::string notes_begin;  // its console's first start on that disk. A relay has none
};

// Steps through an exported log, and parses an entry only if asked to. What is wrong throws InputError.
class TimelineSource {
public:
    TimelineSource(const std::filesystem::path& path, std::string name);

    [[nodiscard]] const std::string& name() const { return name_; }
    [[nodiscard]] MeshId mesh() const { return mesh_; }
    [[nodiscard]] const SourceHead& head() const { return head_; }
    [[nodiscard]] double progress() const { return lines_.progress(); }

    [[nodiscard]] std::optional<LogIndex> index() const { return index_; }  // nothing at the end
    [[nodiscard]] bool mentions(std::string_view text) const {
        return line_.find(text) != std::string_view::npos;
    }
    [[nodiscard]] std::string exact_time() const;  // of the entry, without parsing it; empty if it has none
    [[nodiscard]] LogLine entry() const;
    // Shows each entry from this one on whose tag is wanted, and stays where it is.
    void find_tries(const std::function<bool(const TryTag&)>& is_wanted,
                    const std::function<void(const Entry&)>& on_entry);
    void advance();
    [[nodiscard]] LogIndex newest_known() const { return newest_known_; }  // once it is at the end
    [[nodiscard]] bool was_lagging() const { return was_lagging_; }        // likewise
    // The time of its export, if that was at a running console. Likewise.
    [[nodiscard]] const std::string& running_at() const { return running_at_; }

private:
    [[nodiscard]] LogLine parsed() const;
    void next_line();
    void read_head();
    [[nodiscard]] bool take_end();

    LineReader lines_;
    std::string name_;
    MeshId mesh_{};
    SourceHead head_;
    std::string_view line_;  // empty at the end of the file
    std::optional<LogIndex> index_;
    LogIndex newest_known_ = 0;
    bool was_lagging_ = true;
    std::string running_at_;
};

}  // namespace emberline
