#include "modem/host_list.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

namespace emberline {
namespace {

using namespace std::chrono_literals;
using Address = HostList::Address;

bool eventually(const std::function<bool()>& holds) {
    for (int tries = 0; tries < 60'000 && !holds(); ++tries) {
        std::this_thread::sleep_for(1ms);
    }
    return holds();
}

TEST(HostList, FollowsANameThatComesMovesAndLapses) {
    const auto address = std::make_shared<std::atomic<std::uint32_t>>(0);
    const auto asked = std::make_shared<std::atomic<int>>(0);
    const HostList hosts{{"0.0.0.1", "gate"},
                         [address, asked](const std::string&) {
                             ++*asked;
                             const std::uint32_t now = *address;
                             return now == 0 ? std::nullopt : std::optional{Address{now}};
                         },
                         1ms};
    EXPECT_TRUE(eventually([&] { return hosts.unknown() == std::vector<std::string>{"gate"}; }));
    EXPECT_EQ(hosts.addresses(), std::vector{Address{1}});
    for (const std::uint32_t next : {7U, 8U}) {
        *address = next;
        EXPECT_TRUE(eventually([&] { return hosts.addresses().back() == Address{next}; }));
    }
    *address = 0;
    EXPECT_TRUE(eventually([&, before = asked->load()] { return *asked > before + 1; }));
    EXPECT_EQ(hosts.addresses(), (std::vector{Address{1}, Address{8}}));
    EXPECT_TRUE(hosts.unknown().empty());
}

TEST(HostList, ALookUpThatHangsHoldsUpNeitherAnotherNorTheEnd) {
    std::promise<void> release;
    {
        const HostList hosts{{"off", "on"},
                             [released = release.get_future().share()](const std::string& name) {
                                 if (name == "off") {
                                     released.wait();
                                 }
                                 return std::optional{Address{7}};
                             },
                             1h};
        EXPECT_TRUE(eventually([&] { return hosts.addresses().size() == 1; }));
    }
    release.set_value();
}

}  // namespace
}  // namespace emberline
