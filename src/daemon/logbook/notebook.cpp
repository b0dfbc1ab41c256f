#include "daemon/logbook/notebook.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "core/clock/pace.h"
#include "core/entry/admin_record.h"
#include "daemon/api/log_line.h"
#include "daemon/logbook/entry_record.h"
#include "table/text.h"

namespace emberline {
namespace {

using std::chrono::seconds;

constexpr const char* state_key = "state";
constexpr seconds running_interval{60};
// On the node's clock. A change of view is shorter than the first, and a usual start than the second.
constexpr seconds pause_min{5};
constexpr seconds first_pause_min{60};

Document note_of(NoteTime when, NodeId console, std::string id, std::string_view kind) {
    return {{"id", std::move(id)},
            {"kind", kind},
            {"time", when.time == DayTime{} ? "" : utc_text(when.time)},
            {"after", when.after},
            {"console", console},
            {"text", ""},
            {"targets", ""},
            {"outcome", ""},
            {"detail", ""}};
}

std::string targets_in(const Document& command) {
    if (command.at("zone").is_string()) {
        return fmt::format("{}{}", zone_prefix, command.at("zone").get<std::string>());
    }
    std::vector<std::string> names;
    for (const Document& receipt : command.at("receipts")) {
        names.push_back(receipt.value("name", "node " + receipt.at("target").dump()));
    }
    return fmt::to_string(fmt::join(names, ", "));
}

DayTime before(DayTime time, Duration span) {
    return time - std::chrono::floor<DayTime::duration>(span);
}

}  // namespace

bool is_for_units(const Document& command) {
    return !has_admin_mark(from_base64(command.at("payload_base64")));
}

Document command_note(NoteTime now, const Document& command) {
    const std::string state = command.at("state");
    Document note = note_of(now, command.at("console"), "command/" + command.at("ticket").dump(), "command");
    note["ticket"] = command.at("ticket");
    note["try_hash"] = command.at("try_hash");
    note["text"] = command.at("text");
    note["targets"] = targets_in(command);
    if (command.at("subject").is_string()) {
        note["subject"] = command.at("subject");
    }
    note["outcome"] = state;
    note["detail"] = command.at("summary");
    if (const Document given = command.value("time", Document{}); given.is_string()) {
        note["time"] = given;
    } else if (now.time != DayTime{}) {
        note["detail"] =
            command.at("summary").get<std::string>() + "; the time is only about that of its end";
    }
    return note;
}

Notebook::Notebook(const std::filesystem::path& data, const NodeConfig& console)
    : folder_(data / "notebook"), console_(console) {
    if (!exists(folder_)) {
        return;
    }
    if (const Records records = store().recover().records; records.contains(state_key)) {
        saved_state_ = records.at(state_key);
        const auto state = nlohmann::json::parse(saved_state_);
        size_ = state.at("size");
        running_ = {DayTime{DayTime::duration{state.at("unix_ms").get<std::int64_t>()}}, state.at("after")};
        is_stopped_ = state.at("stopped");
        silent_ = state.at("silent").get<std::set<NodeId>>();
        last_event_ = from_hex_name<EventCursor>(state.at("event").get<std::string>());
    }
    while (store().read_entry(size_ + 1)) {  // damage has taken the count
        ++size_;
    }
    for (std::uint64_t number = size_ - std::min<std::uint64_t>(size_, commands_known_max); number < size_;) {
        if (const auto note = nlohmann::json::parse(read(++number)); note.contains("ticket")) {
            remember(note.at("ticket"), note.at("outcome"));
        }
    }
}

void Notebook::add(const Document& note) {
    const std::string line = to_line(note);
    unsaved_[++size_] = {line.begin(), line.end()};
    if (unsaved_.size() > commands_known_max + salvaged_) {  // only if the notebook cannot be written
        unsaved_.erase(unsaved_.begin());
    }
}

void Notebook::add_outage(NoteTime when, std::string_view outcome, const std::string& detail,
                          const std::string& unit) {
    const std::string id = fmt::format("outage/{}/{}/{}", fmt::underlying(console_.id), size_,
                                       when.time.time_since_epoch().count());
    Document note = note_of(when, console_.id, id, "outage");
    note["targets"] = unit;
    note["outcome"] = outcome;
    note["detail"] = detail;
    add(note);
}

void Notebook::note_any_kill() {
    if (!std::exchange(is_stopped_, true)) {
        add_outage(running_, "off",
                   "this console lost power or was killed, within about a minute of this time");
    }
}

void Notebook::note_start(NoteTime now) {
    note_any_kill();
    is_stopped_ = false;
    add_outage(now, "on", size_ == 0 ? "this console started, and its notes begin" : "this console started");
    running_ = now;
}

void Notebook::note_running(NoteTime now) {
    if (abs(now.time - running_.time) >= running_interval || !unsaved_.empty()) {
        running_ = now;
    }
}

NoteTime Notebook::latest_running() const {
    return {running_.time + (is_stopped_ ? seconds{} : running_interval), running_.after};
}

void Notebook::note_stop(NoteTime now) {
    add_outage(now, "off", "this console was stopped");
    running_ = now;
    is_stopped_ = true;
}

void Notebook::note_status(NoteTime now, const std::optional<PauseReport>& pause) {
    if (!pause) {
        if (paused_since_) {
            const seconds lasted = std::chrono::round<seconds>(now.time - *paused_since_);
            add_outage(now, "resumed", fmt::format("after {} s", lasted.count()));
        }
        paused_since_.reset();
        causes_noted_.clear();
        has_delivered_ = true;
    } else if (pause->lasted >= Pace{console_.radio}.real(has_delivered_ ? pause_min : first_pause_min) &&
               causes_noted_.insert(pause->cause).second) {
        if (!paused_since_) {
            paused_since_ = now.time = before(now.time, pause->lasted);
        }
        add_outage(now, "paused", pause->reason);
    }
}

void Notebook::note_unit(NoteTime now, NodeId id, const std::string& name, const UnitStatus& status) {
    if (status.heard == true && silent_.erase(id) > 0) {
        add_outage(now, "heard", "it answers again", name);
    } else if (status.heard == false && silent_.insert(id).second) {
        add_outage(now, "silent",
                   status.heard_age
                       ? "its last answer to a census was at " + utc_text(before(now.time, *status.heard_age))
                       : "it has answered no census since this console started",
                   name);
    }
}

void Notebook::note_event(NoteTime raised, const HeardEvent& event, const std::string& name) {
    Document note =
        note_of(raised, console_.id,
                fmt::format("event/{}/{}", fmt::underlying(event.unit), hex_name(event.id)), "event");
    note["text"] = printable(event.text);
    note["targets"] = name;
    note["detail"] = "raised at this time or earlier";
    add(note);
    last_event_ = event.cursor;
}

bool Notebook::lacks(const CommandUpdate& progress) const {
    const auto noted = noted_states_.find(progress.ticket);
    return noted == noted_states_.end() ? progress.state > CommandState::accepted
                                        : noted->second != name_of(progress.state, command_state_names);
}

void Notebook::note_command(NoteTime now, const Document& command) {
    if (is_for_units(command)) {
        add(command_note(now, command));
        remember(command.at("ticket"), command.at("state"));
    }
}

void Notebook::remember(Ticket ticket, std::string state) {
    if (noted_states_.insert_or_assign(ticket, std::move(state)).second) {
        noted_order_.push_back(ticket);
    }
    if (noted_order_.size() > commands_known_max) {
        noted_states_.erase(noted_order_.front());
        noted_order_.pop_front();
    }
}

std::string Notebook::read(std::uint64_t number) const {
    std::optional<Bytes> line;
    if (const auto unsaved = unsaved_.find(number); unsaved != unsaved_.end()) {
        line = unsaved->second;
    } else if (store_) {
        line = store_->read_entry(number);
    }
    if (line) {
        return {line->begin(), line->end()};
    }
    Document lost = note_of({}, console_.id, fmt::format("lost/{}", fmt::underlying(console_.id)), "outage");
    lost["outcome"] = "unknown";
    lost["detail"] = "this console's disk has lost some of its notes";
    return to_line(lost);
}

WriteBatch Notebook::unsaved() const {
    const std::string line = to_line({{"size", size_},
                                      {"unix_ms", running_.time.time_since_epoch().count()},
                                      {"after", running_.after},
                                      {"stopped", is_stopped_},
                                      {"silent", silent_},
                                      {"event", last_event_ ? hex_name(*last_event_) : ""}});
    WriteBatch batch{.entries = unsaved_};
    if (Bytes state{line.begin(), line.end()}; state != saved_state_) {
        batch.records[state_key] = std::move(state);
    }
    return batch;
}

Store& Notebook::store() {
    return store_ ? *store_ : store_.emplace(folder_, console_.mesh, console_.id, Store::no_patience);
}

void Notebook::renew_if_removed() {
    if (!store_ || !store_->has_lost_its_files()) {
        return;
    }
    for (std::uint64_t number = 1; number <= size_; ++number) {
        if (std::optional<Bytes> note = store_->read_entry(number)) {
            unsaved_.emplace(number, std::move(*note));
        }
    }
    salvaged_ = unsaved_.size();
    saved_state_.clear();
    store_.reset();
}

void Notebook::on_saved(const WriteBatch& batch) {
    std::erase_if(unsaved_, [&](const auto& note) { return batch.entries.contains(note.first); });
    if (batch.records.contains(state_key)) {
        saved_state_ = batch.records.at(state_key).value();
    }
}

}  // namespace emberline
