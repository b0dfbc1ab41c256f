#include "daemon/host/address_keeper.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace emberline {
namespace {

constexpr std::chrono::seconds retry_interval{1};

}  // namespace

AddressKeeper::AddressKeeper(std::filesystem::path data, NodeId node, NodeAddress address)
    : data_(std::move(data)), node_(node), address_(std::move(address)) {
    try {
        write_address_file(data_, node_, address_);
    } catch (const std::system_error& error) {
        spdlog::warn("clients will need --url and --token-file until there is room: {}", error.what());
        writer_ = std::jthread{[this](const std::stop_token& stop) { keep_trying(stop); }};
    }
}

AddressKeeper::~AddressKeeper() {
    writer_ = {};
    std::error_code ignored;
    std::filesystem::remove(data_ / address_file_name, ignored);
}

void AddressKeeper::keep_trying(const std::stop_token& stop) const {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any sleep;
    while (!sleep.wait_for(lock, stop, retry_interval, [&] { return stop.stop_requested(); })) {
        try {
            write_address_file(data_, node_, address_);
            return;
        } catch (const std::system_error&) {
            continue;
        }
    }
}

}  // namespace emberline
