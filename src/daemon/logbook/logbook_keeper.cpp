#include "daemon/logbook/logbook_keeper.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <nlohmann/json.hpp>

#include "core/clock/pace.h"

namespace emberline {
namespace {

constexpr std::chrono::seconds save_interval{2};  // a sync for each entry would compete with the node's own

bool is_empty(const WriteBatch& batch) {
    return batch.records.empty() && batch.entries.empty();
}

std::optional<std::string> failure_of(const auto& action) {
    try {
        action();
        return std::nullopt;
    } catch (const std::runtime_error& error) {
        return error.what();
    }
}

}  // namespace

LogbookKeeper::LogbookKeeper(boost::asio::io_context& loop, NodeHost& host, const std::filesystem::path& data)
    : loop_(loop),
      host_(host),
      data_(data),
      logbook_(data, host.config(), &host.node().roster()),
      notebook_(data, host.config()),
      timer_(loop, host, std::bind_front(&LogbookKeeper::save, this)) {
    if (host.config().role == Role::console) {
        for (const CommandReport& report : host.commands(commands_known_max)) {
            logbook_.recall(report.progress);
            if (notebook_.lacks(report.progress)) {
                notebook_.note_command(notebook_.last_running(),
                                       command_document(host.config(), report, host.node().roster()));
            }
        }
        notebook_.note_start(present());
        timer_.run_after(save_interval);
    }
}

LogbookKeeper::~LogbookKeeper() {
    writer_ = {};
    if (host_.config().role != Role::console) {
        return;
    }
    notebook_.note_stop(present());
    prepare_writes();
    write();
    if (const std::optional<std::string> cause = failure()) {
        spdlog::warn("cannot save the logbook: {}", *cause);
    }
}

NoteTime LogbookKeeper::present() const {
    return {std::chrono::floor<DayTime::duration>(std::chrono::system_clock::now()), host_.delivered()};
}

void LogbookKeeper::read_clocks(Instant now) {
    if (host_.config().role != Role::console) {
        return;
    }
    if (const std::optional<UnbrokenTime> time = host_.unbroken_time(now)) {
        logbook_.note({.delivered = host_.delivered(),
                       .mesh_time = time->present,
                       .unbroken_since = time->since,
                       .day_time = std::chrono::floor<DayTime::duration>(std::chrono::system_clock::now()),
                       .stamp_s = host_.stamp_length().count()});
    }
}

void LogbookKeeper::take_notes(const Node& node, Instant now) {
    notebook_.note_status(present(), host_.status(now).pause);
    for (const HeardEvent& event : node.events(now, notebook_.last_event())) {
        NoteTime raised = present();
        raised.time -= std::chrono::floor<DayTime::duration>(Pace{host_.config().radio}.real(event.age));
        notebook_.note_event(raised, event,
                             node.roster().name_at(event.unit, event.raised_before.value_or(end_of_log)));
    }
    notebook_.note_running(present());
}

void LogbookKeeper::prepare_writes() {
    if (failing_ && read_seal_copy(data_)) {  // a data folder that was emptied is to stay so
        logbook_.renew_if_removed(host_.delivered());
        notebook_.renew_if_removed();
    }
    const auto prepare = [](auto& book) {
        Save save{.batch = book.unsaved()};
        save.failure = failure_of([&] { save.store = is_empty(save.batch) ? nullptr : &book.store(); });
        return save;
    };
    saving_ = prepare(logbook_);
    saving_notes_ = prepare(notebook_);
}

void LogbookKeeper::write() {
    for (Save* const save : {&saving_, &saving_notes_}) {
        if (save->store != nullptr) {
            save->failure = failure_of([&] { save->store->write(save->batch); });
        }
    }
}

std::optional<std::string> LogbookKeeper::failure() const {
    return saving_.failure ? saving_.failure : saving_notes_.failure;
}

void LogbookKeeper::save(Node& node, Instant now) {
    read_clocks(now);
    take_notes(node, now);
    prepare_writes();
    if (saving_.store == nullptr && saving_notes_.store == nullptr) {
        finish_save();
        return;
    }
    writer_ = std::jthread{[this] {
        write();
        boost::asio::post(loop_, std::bind_front(&LogbookKeeper::finish_save, this));
    }};
}

void LogbookKeeper::finish_save() {
    if (!saving_.failure) {
        logbook_.on_saved(saving_.batch);
    }
    if (!saving_notes_.failure) {
        notebook_.on_saved(saving_notes_.batch);
    }
    if (const std::optional<std::string> cause = failure();
        !std::exchange(failing_, cause.has_value()) && cause) {
        spdlog::error("cannot save the logbook, and will keep trying: {}", *cause);
    }
    timer_.run_after(save_interval);
}

}  // namespace emberline
