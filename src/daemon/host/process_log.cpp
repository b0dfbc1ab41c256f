#include "daemon/host/process_log.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <thread>
#include <utility>

namespace emberline {
namespace {

constexpr std::size_t waiting_bytes_max = 256 * 1024;
constexpr std::chrono::seconds last_lines_patience{2};

// What cannot be written is lost.
void write_out(std::string_view text) {
    while (!text.empty()) {
        const auto written = ::write(STDERR_FILENO, text.data(), text.size());
        if (written < 0 && errno != EINTR) {
            return;
        }
        text.remove_prefix(written < 0 ? 0 : static_cast<std::size_t>(written));
    }
}

}  // namespace

bool takes_a_line_now(int descriptor) {
    pollfd wanted{.fd = descriptor, .events = POLLOUT};
    return ::poll(&wanted, 1, 0) != 0;
}

// spdlog's own asynchronous logger joins its thread at exit, so a stalled reader would keep a node from
// stopping.
class ProcessLog::Sink final : public spdlog::sinks::base_sink<std::mutex> {
public:
    void write_until_closed() {
        std::unique_lock lock{mutex_};
        while (!is_closed_ || !waiting_.empty()) {
            changed_.wait(lock, [&] { return is_closed_ || !waiting_.empty(); });
            std::string text = std::exchange(waiting_, {});
            if (const std::size_t dropped = std::exchange(dropped_, 0); dropped > 0) {
                text += fmt::format("{} lines were dropped here, since nothing read them\n", dropped);
            }
            lock.unlock();
            write_out(text);
            lock.lock();
        }
        is_done_ = true;
        changed_.notify_all();
    }

    void close() {
        std::unique_lock lock{mutex_};
        is_closed_ = true;
        changed_.notify_all();
        changed_.wait_for(lock, last_lines_patience, [&] { return is_done_; });
    }

private:
    void sink_it_(const spdlog::details::log_msg& message) override {
        if (waiting_.size() >= waiting_bytes_max) {
            ++dropped_;
            return;
        }
        spdlog::memory_buf_t line;
        formatter_->format(message, line);
        waiting_.append(line.data(), line.size());
        changed_.notify_all();
    }

    void flush_() override {}

    std::condition_variable changed_;
    std::string waiting_;
    std::size_t dropped_ = 0;
    bool is_closed_ = false;
    bool is_done_ = false;
};

ProcessLog::ProcessLog() : sink_(std::make_shared<Sink>()) {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("node", sink_));
    spdlog::set_pattern("%Y-%m-%d %T.%e %l: %v");
    std::thread{[sink = sink_] { sink->write_until_closed(); }}.detach();
}

ProcessLog::~ProcessLog() {
    sink_->close();
}

}  // namespace emberline
