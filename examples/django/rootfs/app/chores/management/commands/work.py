import time

from django.contrib.auth.models import Group, User
from django.core.management.base import BaseCommand


class Command(BaseCommand):
    help = "Adds each new user to the group 'welcomed'. It stands in for a task queue's worker."

    def handle(self, *args, **options):
        welcomed, _ = Group.objects.get_or_create(name="welcomed")
        while True:
            for user in User.objects.exclude(groups=welcomed):
                user.groups.add(welcomed)
                print("welcomed", user, flush=True)
            time.sleep(1)
