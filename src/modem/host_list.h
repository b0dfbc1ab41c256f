#pragma once

#include <boost/asio/ip/address_v4.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace emberline {

// The addresses of some IPv4 hosts. A name from mDNS or DHCP lapses while its unit is off, and may come back
// with another address, so names are looked up again and again. That can take seconds, and nobody waits for
// it.
class HostList {
public:
    using Address = boost::asio::ip::address_v4;
    // Called on other threads, possibly after the list is gone.
    using LookUp = std::function<std::optional<Address>(const std::string& name)>;

    HostList(const std::vector<std::string>& hosts, LookUp look_up, std::chrono::milliseconds period);
    HostList(const HostList&) = delete;
    HostList& operator=(const HostList&) = delete;
    ~HostList();

    // A name that has lapsed keeps its last address.
    [[nodiscard]] std::vector<Address> addresses() const;
    // The names that have been looked up, and never found.
    [[nodiscard]] std::vector<std::string> unknown() const;

private:
    struct Shared;

    std::shared_ptr<Shared> shared_;
};

}  // namespace emberline
