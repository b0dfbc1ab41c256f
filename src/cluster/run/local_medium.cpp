#include "cluster/run/local_medium.h"

#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "bundle/private_files.h"
#include "medium/medium_server.h"
#include "medium/trace.h"

namespace emberline::cluster {

namespace {

constexpr std::chrono::milliseconds poll_period{5};
// It needs a moment. This only keeps a stopped medium from hanging us for ever.
constexpr std::chrono::seconds wait_max{60};
constexpr std::string_view scenario_folder = "scenario";
constexpr std::string_view log_name = "medium.log";

void wait_until(std::string_view what, const std::function<bool()>& done) {
    const auto limit = std::chrono::steady_clock::now() + wait_max;
    while (!done()) {
        if (std::chrono::steady_clock::now() > limit) {
            throw std::runtime_error(
                fmt::format("the medium did not {} within {} s", what, wait_max.count()));
        }
        std::this_thread::sleep_for(poll_period);
    }
}

}  // namespace

LocalMedium::LocalMedium(const Scenario& scenario, std::filesystem::path folder, Options options)
    : folder_(std::move(folder)), options_(options), address_{"127.0.0.1:0", folder_ / "medium.key"} {
    airlink::check_fits_medium(scenario);
    create_private_folder(folder_);
    save_scenario(scenario, folder_ / scenario_folder);
    start();
    wait_until("start", [this] {
        if (const std::optional<Exit> exit = process_->reap()) {
            throw std::runtime_error(
                fmt::format("the medium {}: {}", exit->words, last_words(folder_ / log_name)));
        }
        std::string line;
        std::getline(std::ifstream{folder_ / log_name}, line);
        const auto announcement = nlohmann::json::parse(line, nullptr, false);
        if (!announcement.contains("listening")) {
            return false;
        }
        address_.host_and_port = announcement["listening"];
        return true;
    });
}

std::filesystem::path LocalMedium::trace_file() const {
    return folder_ / trace_file_name;
}

void LocalMedium::start() {
    std::vector<std::string> arguments{"medium",   folder_ / scenario_folder,
                                       "--listen", address_.host_and_port,
                                       "--key",    address_.key_file,
                                       "--speed",  fmt::format("{}", options_.speed),
                                       "--shares", "1",
                                       "--json"};
    if (options_.traced) {
        arguments.insert(arguments.end(), {"--out", folder_});
    }
    if (options_.frames) {
        arguments.emplace_back("--frames");
    }
    process_.emplace(std::move(arguments), folder_ / log_name);
}

void LocalMedium::supervise(const Observer& observer) {
    const std::optional<Exit> exit = process_ ? process_->reap() : std::nullopt;
    if (!exit) {
        return;
    }
    process_.reset();
    if (!exit->by_outsider) {
        throw std::runtime_error(
            fmt::format("the medium {}: {}", exit->words, last_words(folder_ / log_name)));
    }
    if (!exit->clean) {
        observer.note(fmt::format("the medium {}; starting it again", exit->words));
        start();
    }
}

void LocalMedium::await_end(const Observer& observer) {
    wait_until("finish", [&] {
        supervise(observer);
        return !process_;
    });
}

}  // namespace emberline::cluster
