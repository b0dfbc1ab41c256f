#include "daemon/logbook/logbook_keeper.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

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
      logbook_(data, host.config(), &host.node().roster()),
      timer_(loop, host, std::bind_front(&LogbookKeeper::save, this)) {
    if (host.config().role == Role::console) {
        for (const CommandReport& report : host.node().commands(commands_known_max)) {
            logbook_.recall(report.progress);
        }
        timer_.run_after(save_interval);
    }
}

LogbookKeeper::~LogbookKeeper() {
    writer_ = {};
    if (const WriteBatch rest = logbook_.unsaved(); !is_empty(rest)) {
        if (const auto failure = failure_of([&] { logbook_.store().write(rest); })) {
            spdlog::warn("cannot save the logbook: {}", *failure);
        }
    }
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

void LogbookKeeper::save(Node& /*node*/, Instant now) {
    read_clocks(now);
    saving_ = logbook_.unsaved();
    if (is_empty(saving_)) {
        timer_.run_after(save_interval);
    } else if (const auto failure = failure_of([&] { std::ignore = logbook_.store(); })) {
        finish_save(failure);
    } else {
        writer_ = std::jthread{[this, &store = logbook_.store()] {
            boost::asio::post(loop_, std::bind_front(&LogbookKeeper::finish_save, this,
                                                     failure_of([&] { store.write(saving_); })));
        }};
    }
}

void LogbookKeeper::finish_save(const std::optional<std::string>& failure) {
    if (!failure) {
        logbook_.on_saved(saving_);
    } else if (!failing_) {
        spdlog::error("cannot save the logbook, and will keep trying: {}", *failure);
    }
    failing_ = failure.has_value();
    timer_.run_after(save_interval);
}

}  // namespace emberline
