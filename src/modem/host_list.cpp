#include "modem/host_list.h"

#include <condition_variable>
#include <mutex>
#include <thread>

namespace emberline {
namespace {

constexpr std::size_t threads_max = 16;  // so that units that are off do not hold up the others' names

}  // namespace

struct HostList::Shared {
    struct Name {
        std::string text;
        std::optional<Address> address;
        bool was_looked_up = false;
    };

    void keep_looking_up(std::size_t first) {
        std::unique_lock lock{mutex};
        while (!is_closed) {
            for (std::size_t place = first; place < names.size() && !is_closed; place += threads_max) {
                Name& name = names[place];
                lock.unlock();
                const std::optional<Address> found = look_up(name.text);
                lock.lock();
                name.address = found ? found : name.address;
                name.was_looked_up = true;
            }
            closing.wait_for(lock, period, [this] { return is_closed; });
        }
    }

    LookUp look_up;
    std::chrono::milliseconds period{};
    std::vector<Address> literals;
    std::vector<Name> names;
    std::mutex mutex;
    std::condition_variable closing;
    bool is_closed = false;
};

HostList::HostList(const std::vector<std::string>& hosts, LookUp look_up, std::chrono::milliseconds period)
    : shared_(std::make_shared<Shared>()) {
    shared_->look_up = std::move(look_up);
    shared_->period = period;
    for (const std::string& host : hosts) {
        boost::system::error_code is_name;
        const Address literal = boost::asio::ip::make_address_v4(host, is_name);
        if (is_name) {
            shared_->names.push_back({host});
        } else {
            shared_->literals.push_back(literal);
        }
    }
    // A look-up cannot be cancelled, and must not keep the node from stopping.
    for (std::size_t first = 0; first < std::min(shared_->names.size(), threads_max); ++first) {
        std::thread{&Shared::keep_looking_up, shared_, first}.detach();
    }
}

HostList::~HostList() {
    const std::scoped_lock lock{shared_->mutex};
    shared_->is_closed = true;
    shared_->closing.notify_all();
}

std::vector<HostList::Address> HostList::addresses() const {
    const std::scoped_lock lock{shared_->mutex};
    std::vector<Address> all = shared_->literals;
    for (const Shared::Name& name : shared_->names) {
        if (name.address) {
            all.push_back(*name.address);
        }
    }
    return all;
}

std::vector<std::string> HostList::unknown() const {
    const std::scoped_lock lock{shared_->mutex};
    std::vector<std::string> texts;
    for (const Shared::Name& name : shared_->names) {
        if (name.was_looked_up && !name.address) {
            texts.push_back(name.text);
        }
    }
    return texts;
}

}  // namespace emberline
