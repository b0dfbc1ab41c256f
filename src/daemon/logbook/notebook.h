#pragma once

#include <set>

#include "daemon/api/documents.h"
#include "daemon/logbook/day_clock.h"
#include "store/store.h"

namespace emberline {

// When a note was made: by this machine's clock, and after which entry of the log.
struct NoteTime {
    DayTime time;  // zero if it is not known
    LogIndex after = 0;
};

// What a console has seen that no entry of the log tells: commands that it never sent, its pauses and stops,
// silent units and events. Notes are numbered from 1 and only added. One replaces any earlier one of its
// `id`.
class Notebook {
public:
    // Throws as Store does, if the notebook exists.
    Notebook(const std::filesystem::path& data, const NodeConfig& console);

    void note_any_kill();  // if the last boot did not stop in order
    void note_start(NoteTime now);
    void note_running(NoteTime now);  // so that the next start can date a kill
    void note_stop(NoteTime now);
    void note_status(NoteTime now, const std::optional<PauseReport>& pause);
    void note_unit(NoteTime now, NodeId id, const std::string& name, const UnitStatus& status);
    void note_event(NoteTime raised, const HeardEvent& event, const std::string& name);
    [[nodiscard]] std::optional<EventCursor> last_event() const { return last_event_; }

    // Whether the command was given up, or has been found in the log since, and no note says so.
    [[nodiscard]] bool lacks(const CommandUpdate& progress) const;
    void note_command(NoteTime now, const Document& command);

    [[nodiscard]] std::uint64_t size() const { return size_; }
    // A line of JSON. If the disk has lost the note, the line says that.
    [[nodiscard]] std::string read(std::uint64_t number) const;
    [[nodiscard]] NoteTime last_running() const { return running_; }
    [[nodiscard]] NoteTime latest_running() const;  // the last boot had ended by then

    [[nodiscard]] WriteBatch unsaved() const;
    [[nodiscard]] Store& store();  // made if need be; throws as Store does
    // If someone has removed its files, all that can still be read is unsaved again.
    void renew_if_removed();
    void on_saved(const WriteBatch& batch);

private:
    void add(const Document& note);
    void add_outage(NoteTime when, std::string_view outcome, const std::string& detail,
                    const std::string& unit = "");
    void remember(Ticket ticket, std::string state);

    std::filesystem::path folder_;
    const NodeConfig& console_;
    std::optional<Store> store_;
    std::uint64_t size_ = 0;
    std::map<std::uint64_t, Bytes> unsaved_;
    std::size_t salvaged_ = 0;  // notes from removed files, for which that has room too
    Bytes saved_state_;

    NoteTime running_;
    bool is_stopped_ = true;
    std::optional<DayTime> paused_since_;
    std::set<PauseCause> causes_noted_;  // in this pause
    bool has_delivered_ = false;         // in this boot
    std::set<NodeId> silent_;
    std::optional<EventCursor> last_event_;
    std::map<Ticket, std::string> noted_states_;  // of as many commands as the node can remember
    std::deque<Ticket> noted_order_;
};

// False for a change of the roster, or another order that the nodes themselves obey.
[[nodiscard]] bool is_for_units(const Document& command);
// The note on a command as /v1/commands gives it.
[[nodiscard]] Document command_note(NoteTime now, const Document& command);

}  // namespace emberline
